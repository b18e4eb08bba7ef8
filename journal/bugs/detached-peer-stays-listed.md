# A peer stayed listed after its detach (no fault)

**Found by** an independent tester (a model), once: 20 s after a detach, another daemon still counted that peer.

**Cause.** The detach deletes the record, but the others list the records only every 5 minutes. If it was the daemon's last volume, the daemon exits, and the others cannot tell that from a failure.
In a group of two, the peer counted as unreachable after 1 s, and so got no request. It left `member_count` after 121 s. `docs/internals/daemon.md` gives those 2 minutes for a group of which over a tenth fail.
A daemon that stays refuses the volume's next request or probe, which removed it after 1 s.

**Fix and test.** None. `few_failing_members_lose_their_shares_sooner_than_many` in `crates/pailfs-peer/src/link.rs` tests both delays.
