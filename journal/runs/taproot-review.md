# Taproot, read against the BIPs

A language model that did not write the code read it line by line. It is not an outside review. BIP 445 (0.14.1) and BIP 328 were open beside it, at commit 242abfcf of bitcoin/bips. BIPs 32, 340, 341, 350 and 380 were checked from the reader's knowledge of them, and by their vectors and the outside libraries in the tests.

| The BIP's step | Ours | Finding |
|---|---|---|
| `TweakCtxInit`, `ApplyTweak` | `frost/taproot.go` | The same. A tweak at or over the order, or a sum of infinity, gives no key. The last negation is folded into the context, so `Tweak.Negated` is `share_negated`. |
| `NonceAgg` | `Combine` | The same, but a sum of infinity is refused. |
| `GetSessionValues` | `bip445Factor`, `Round.commit` | The hash has the same fields in the same order. **It does not fail for a `b` or an `e` of zero,** which takes a preimage of SHA-256. |
| `ValidateSessionParams` | `identifiers`, and the key's transcript | Identifiers must ascend, which also sorts them. Public shares are absent from a session, as the BIP allows. |
| `Sign` | `Round.sign` | The same, with the offset's part inside. Nonces are reduced and not checked for zero, at a chance of 2^-255. **The share is not verified before it leaves,** which the BIP recommends and lets one omit. Rule 8's fingerprints guard against the same faults. |
| `PartialSigVerifyInternal` | `Round.checkShare` | The same, with the offset moved to the left side. |
| `PartialSigAgg` | `Sum`, `verify` | A share at or over the order is refused. The batch check refuses an odd R or key, which its table of terms by x relies on. |
| A Taproot-safe key | `dkg/taproot.go` | The stored key is the BIP 86 output key of an even point. Only key generation moves it, so a handover keeps it. |
| BIP 340's `Verify` | `verifyTaproot`, and the two packages | An x that is off the curve or too large, an s at or over the order, and an R that is odd or infinite all fail. |
| BIP 32's `CKDpub`, and BIP 328 | `bitcoin/path.go` | The same. Where BIP 32 says to go on to the next index, the path has no key. |
| BIPs 341, 350 and 380 | `bitcoin` | The same. |

The portable field's carries and the engine were read too, and of the vector back ends only the look-ups. No branch or address in a base multiplication depends on its scalar, but for a product of infinity.

Two things changed. The manual now lists the two departures in bold. And both packages threw their language's own error for an index of 2^31 or more, where the Go SDK refuses it as `invalid`.

## Seeds

5,000 fresh storms ran with this binding (`simulate -binding bip445 -seed 300001 -count 5000`, at d7713af5), and **two failed.** Neither had to do with the curve. One was [a fault in rule 41](../bugs/linked-fork-is-never-compared-again.md), and the other [the referee's](../loosened-tests.md#a-copy-of-a-disk-is-like-a-crash). Both now pass.
