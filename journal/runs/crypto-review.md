# Review of succession, derived keys and the new wire

A language model that had written none of this code read it against rules 14, 18 and 21 to 25, in about a quarter of an hour.
It is not an outside review, and it proves nothing. It did not read the vector arithmetic, the backup format or the transport's handshake.
Each fault below got a test that failed before its fix.

## Faults

**A confirmed key that the successor lacked.** Closing an epoch stopped new runs, but not a certificate already in a coordinator's hands.
A coordinator that paused for the three seconds of a handover then confirmed a key outside the signed estate, and the successor
would give its label to another. No rollback or liar was needed. `TestAKeyCertifiedAfterTheEstateIsNeverConfirmed`.

| Option | Why not |
|---|---|
| Sign no estate while a run is unfinished | One that can never finish would block succession for good. |
| Refuse the certificate | A party that has not seen the successor takes it, and its peers copy from it. |
| Hand unfinished runs over too | Rule 22 wants a certified transcript. |

Chosen: a party notes the runs that were unfinished when it closed, and tells no client of their keys. Any four that vouch include one
of the four that signed the estate. That does not withstand a rollback or a liar, nor reach other cells, which never close. So the guide
now has each client pin the successor *before* it lists its keys for the retirement check. Before, a dishonest coordinator could hold a
client on the old epoch, and give it a key after its list was checked.

**A succession could undo a revocation.** Each new operator copied one old policy. If four had revoked a client and one of them left, a
newcomer who copied from the other three made four that allowed it. A first policy now allows only what four old ones do, and one that is
not given counts as denying. The price is that a grant which rested on the leaver must be made again.
`TestARevocationOutlastsARevokersDeparture`.

**Two messages for one request ID, at 2^48 hashes.** A stored result knew its request by 12 bytes of a public digest, which a client can make
collide. Its second message then disputes the first's valid result, which fails to verify against it and is undone; a dishonest coordinator signs
afresh. The fingerprint is now keyed, for two AES blocks a result. A longer one would have cost 20 bytes on a row of 84.
`TestAResultIsNotUndoneByARequestWithANearDigest` plants the collision; it does not find one.

**A client's stored chain could be overwritten.** It compared only epochs' numbers. A second process with the same files replaced a successor
with its rival and nobody stopped, and a thief's longer chain kept a corrected client from storing anything. A client now follows its files before
it writes them. Two that write in the same instant can still hide a rival until one of them next follows. The tests are in `client/epochs_test.go`.

**A retired epoch could plant keys for ever.** Whoever gathered all seven old secrets, from old disks say, could certify a key that it knew under any label,
and with a coordinator hand it to the successor, which would vouch for it. A party whose manifest says "retired" now inherits nothing, and one such
party is enough. `TestARetiredEpochHandsNothingOver`.

**The manual overstated cloning.** Datagrams repeat no nonce, but a memory clone's TLS connections do. No nonce rule rests on a link, so the threat model
now says this and the code is unchanged.

## Found sound

| Part | What was checked |
|---|---|
| Dealing | Exactly t commitments, none the identity, in each dealing and in the sum. Constant terms and the sum are checked against certified transcripts, with weights that the dealer cannot predict. Polynomials and pads hash successor, dealers, sources and position, so clones deal the same or something unrelated. |
| Checking only the sum of shares | Three dealers who go last cannot cancel the fourth's coefficients without its constant term, nor reuse its ciphertexts, since a pad hashes its dealer. |
| Manifests | The three texts that an admin key signs have distinct prefixes. An epoch's ID covers its predecessor's. A party deals only on its own operator's signature. Every earlier epoch in a file is verified. |
| Two sharings of a key | The claim covers the commitments' hash, so a mixed lane releases nothing. |
| Derived keys | Each signer derives from the parent in its own table. Approval, claim and result encode the path with its length, and binding factor and challenge hash the child. Two lineages of one child would need a discrete logarithm. The batch check ties the parent's point to its ID. |
| Results stored unverified | An undo restores holder and share, happens once for a name, and is refused if its record is lost. |
| Datagrams | The tag is the IV, under independent keys for each purpose and direction. Nothing is parsed before it is authentic. The replay ring covers its window, and the peer cannot guess an address token. |
| Packed points | Whatever is unpacked is checked like any other point. A broken signer can spoil its lane's batch without blame, which costs only time. |
| Credentials | Their digests are domain-separated and of fixed length, as CBC-MAC needs. They decide only whose share a call takes. |
