//! Whole nodes in the simulated world, one situation at a time. The random faults are `larkfs-lab sim`'s.

mod bad_paths;
mod capacity;
mod churn;
mod cleaning;
mod cold_starts;
mod deposed;
mod early_backups;
mod failover;
mod founding;
mod generations;
mod hidden_damage;
mod history;
mod importing;
mod joining;
mod later_backups;
mod leases;
mod losses;
mod lost_data;
mod old_disks;
mod refounding;
mod requests;
mod reserve;
mod restoring;
mod retiring;
mod reversions;
mod rivals;
mod roles;
mod room;
mod scale;
#[path = "../../../fs/tests/fs/shorthand.rs"]
#[expect(dead_code, reason = "the client's own tests use the rest")]
mod shorthand;
mod sickness;
mod snapshots_in_turn;
mod status;
mod stopping;
mod studio;
mod times;
mod torn_backups;
mod turns;
mod two_histories;
