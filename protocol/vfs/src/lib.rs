//! The kernel's requests, and the rules that keep its caches true.
