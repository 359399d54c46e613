# Replies about a derived key named neither its path nor the key that verifies

**Found by** a model tester. `?path=a+b` gave the key of `a b`, and nothing in the reply showed it, so an address could be handed out that `a+b` never signs for. A signature did not verify under its reply's `key`, which is the parent. And `/v1/vouchers` called a derived key unknown.

| Option | Verdict |
|---|---|
| Read `+` as a plus sign, or refuse it | Most libraries write a space that way, so right programs would break. |
| Make `key` the child | Programs send it back in lookups and cancels. |
| Vouch for the parent when a child is sent | A caller that checks little would take that for word on the child. |
| **Add `parent` and `path` to a derived key, and `derived_key` to a signature's reply** | Chosen. A derived key that is sent to `/v1/vouchers` is `invalid`, with what to do. |

**Cost.** The gateway derives the child once more for each such reply, in 32 to 40 µs on a busy machine, so 35 ms for a full batch of them. Streams do not pay that. We first encoded the key in the signature's hint, which is cheaper, but that is the parent. `frost.Finish` has derived the child already, and could pass it on if this comes to matter.

**Test.** `TestRepliesNameTheDerivedKeyAndItsPath` in `test/access`.

State: fixed
