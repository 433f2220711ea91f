# H2: After a power cut, new addresses kept the cluster down

**Found by** the first audit of the code, in its parts on operations, and on the council and the boot.

## How it showed
DHCP gave most of the council's machines new addresses after a power cut. Every disk was sound, and every machine reached the first one, but none ever mounted.

## The cause
- A starting node learnt an address only by asking at it. The first machine saw where every hello came from, dropped that, and handed on the old addresses.
- The names in `--join` were looked up once. If the seed got its new address after the others had started, they asked at the old one for ever.

## The fix
- A node notes where each member has said hello from. It asks seats there too, and hands those addresses on in its greetings, as leads (`council/src/contacts.rs`).
  A lead replaces a remembered address only when the member answers at the lead and not at the old address, so a clone does not displace a running node.
  Leads are kept apart from the address book, which an old map overwrites when it is loaded.
- Until it has joined, a node looks its `--join` names up again every three seconds (`larkfs/src/address.rs`).

One member must still be findable: by a name in `--join`, or at an address that it has kept.

## The tests
Each fails without the fix.
- In `protocol/node`: `a_cluster_starts_after_a_power_cut_that_has_given_three_seats_new_addresses`,
  `a_cluster_starts_in_any_order_when_all_but_one_have_new_or_exchanged_addresses` and `a_cluster_starts_with_new_addresses_and_two_seats_dead`.
- On real processes: `a_cluster_starts_when_every_machine_has_a_new_address_and_the_seed_is_known_by_name`, and `operations/new_addresses.py` in `lab/bugs`.

## The cost
A greeting has one more field on the wire. A node has one more thread while it starts, and keeps one address for each member that has greeted it.

## Review
`a_cluster_starts_when_only_two_seeds_without_seats_have_kept_their_addresses` splits ten renumbered machines between two seeds that hold no seat. It found nothing.

## A lead that was forgotten once it had proved right
That test failed later, when an unrelated change had altered its history. A seed handed a seat's new address on only until it had confirmed that address itself, within 0.6 s.
Seats that did not ask in that moment never found one another, and the cluster did not start. A greeting now has every address at which its sender has heard a seat.
`seats_with_new_addresses_find_one_another_however_late_they_ask` fails without that. A greeting is up to five addresses longer, in the same format.

A reviewer read this fix, and saw its test fail without it. No fault was found.
