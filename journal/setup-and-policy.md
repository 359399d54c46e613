# Setting up with no shared secret

**Stands.** The code is in `internal/trust/secret` and `internal/trust/policy`.

## What a host must not be able to choose

A host that could hand its party a manifest would name six witnesses of its own, and no rule about nonces would hold. So
the cluster ID lives in the party's secret. But the ID is a hash of all seven cards, which exist only after the secrets.

| Option | Verdict |
|---|---|
| Accept any manifest that the operator's admin key signed | Simple, but one careless signature on a second manifest gives the host a choice of witnesses. |
| Pin on first start | The host supplies the first manifest. |
| A separate pin file | The host deletes or swaps it. |
| `party pin` rewrites the secret once (chosen) | One more step, and the only exception to "never overwritten". |

Reasoning through the chosen form found three holes. The code closes two; the third needs the operators:

- A copy of the secret from before pinning can be pinned elsewhere. The sealing and nonce keys are therefore derived
  from the pin, so that copy opens none of the real cluster's reserve.
- An assembler can swap the keys in an operator's card and keep its admin key. The admin key's file holds the card's hash,
  and signs no manifest without that card.
- An assembler can show each operator a different cluster, with six cards of its own. No file can detect that, so
  `party pin` demands the ID on its command line, and the guide has the operators compare it by another path.

## Policy between peers: text, then binary

Peers hold each other's policies, to catch an old one. The first version passed the TOML file itself, so that there was
one format. A probe with hostile input showed that to be a mistake:

| Input to the parser | Time |
|---|---|
| 2 MB of nested brackets | 12 ms |
| 2 MB of empty `[[client]]` tables | 183 ms |
| 236 KB of 30,000 unknown keys | 18.2 s |

One broken party could have frozen the other six with a single message, since the signature covers the parsed contents
and so was checked last. The guess had been that a size limit bounds a parser's work. Peers now pass the canonical bytes
that the operator signed, and check the signature before decoding any (commit 32e6de7; the text form is in 1513fa3). A
local file of that shape is still slow to refuse, which gives a host nothing that it lacked.

## Commands that refuse to do nothing

`revoke-client` with a misspelt name, `deny-group` for a client that holds `*`, and a misspelt subcommand would each have
ended with status 0 and the client still allowed. All are errors. Two policy commands at once would have signed two
policies of one version and lost a change, so they take a lock on the admin key.

## Files as people save them

Some 27 respellings of each file gave no silent misread. Pasted no-break spaces and a capital in `role` were refused, and
are now accepted. A policy whose non-ASCII names were renormalised is still refused as changed: groups are compared byte
for byte, so it would be a different policy.
