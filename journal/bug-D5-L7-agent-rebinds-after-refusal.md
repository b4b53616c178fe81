# A refused agent never tried another node

**Found.** The dataplane tester cut two of five nodes off. They refused new cameras from stale records. The leads tester got the same with
one blocked port.

**Cause.** A refusal kept the path's port and address.

**Fix.** The path that got the refusal rebinds.

**Test.** `TestRefusedPathTriesAnotherNode`.

**Cost and limits.** None.
