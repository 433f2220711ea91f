# K43: an upgrade was cut off

Found by a reading of the journal and the manual for what they admit but did not list, at `200c5ebe`.

## How it showed
A package upgrade from ea180212 was cut off after 90 s, untraced.

The evidence: `packages.md`.

## State
It was never seen again, and is no longer among the known issues.
The package that was cut off had a development build with the former default mount, which `675129bf` deleted. The same upgrade then passed its four checks. The cause was never found, so it is not proved that it lay in that mount.
