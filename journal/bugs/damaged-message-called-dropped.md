# The simulator called `message_dropped` untrue after a host had damaged the message

**Found by** the simulator's seed 11000722, at release 0.6.0.

**How it showed.** Parties 1 and 2 of three sign an ID. Party 2's disk fails, and it restarts on the disk of a fork that has the signature and never saw the message. The host then damages party 1's file of messages while it runs. A lookup by ID alone gets `message_dropped`, which the referee called untrue.

**Cause.** The answer is true: every party has the signature, and none has the message. A read that fails is told apart from a page that is damaged, and counts as silence. The referee knew only one way for a signer to lose a message, which is to end before writing it.

**Fix,** to the referee alone. It is told whose files of messages were damaged. `message_dropped` is still untrue while any other signer must have the message. With that change the seed passes at 0.6.0.

**Test.** `TestAMessageIsDroppedOnceItsLastCopyIsDamaged` in `internal/testing/sim` damages the signers' files in turn. The answer comes only after the last, and a lookup with the message still gets the signature.

State: no bug
