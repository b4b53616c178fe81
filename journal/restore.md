# Changes after the backup

## Problem

A restore undid every later change: held footage was deleted within 26 s, and a revoked key worked again.

## Options

| option | outcome |
| --- | --- |
| Replay the audit log | Not built: it holds descriptions, not password hashes or keys, and each new kind of change would need a rule. |
| Restore from the newest copy in the restoring host's data directories | Not built: that host may be new, and another node's disk may return days later. |
| A copy of the whole state in every data directory, merged three ways whenever it returns | Chosen. Only ownership records, the ID allocator and disabled users need rules of their own. |

Revisions of different lineages do not order changes. Each commit that carries entries across therefore also writes the revision that
they came from, which gives every state a version vector. A copy's value replaces an entry only if the copy knew that entry; otherwise it is a
conflict. There are no tombstones, so 8-byte hashes of the carried keys tell a key that was deleted after the restore from one that never arrived.

A returning revocation may find its camera streaming. It moves the running epoch to the unsealed list, as a takeover does when both members are
unreachable, and the coordinators seal it.

The response to a change waits until one data directory of the answering node has it, for at most 2 s. The others follow within 50 times
the duration of a write, at most 10 s.
