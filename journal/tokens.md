# A token must look random

**Stands.** `internal/base/tokenfile` has the rule.

## The problem

Three kinds of line that nobody meant as a secret have signed: rulers, comments and [headings](bugs/token-file-heading-signs.md). The first two were mended by listing their marks. A bare heading has none.

## The options

| Option | Why not |
|---|---|
| RFC 6750's characters alone | `payments-workers` still signs. |
| A warning for a token with no digit | It signs meanwhile, and `rotated-2026-01-09` gets no warning. |
| Require a digit, or 32 characters | `oncesig dev` has always made 26 of base32, and one in 220 of those has no digit. |
| A prefix and a checksum of our own | Exact, but every token in use would have to be replaced. |
| Pass over a line that is unfit | A weak token would stop working with no message. |
| **Refuse what does not look random** | Chosen, with RFC 6750's characters. |

People put digits and capitals at the edges of words, and generators put them anywhere. So a token needs eight different characters, and four changes between digits, capitals and small letters,
apart from those of a capitalized word. 128 bits of hex, base32 or UUID need no changes, since by chance they may have few.

## How often it errs

Of 500,000 random tokens of each kind, these were refused as guessable. The message says how to make another.

| Token | Refused |
|---|---|
| 32 hex digits, or 26 of base32 | 0 |
| 32 bytes in base64 | 6 |
| 24 hex digits | 766 |
| 16 bytes in base64 | 4,927 |
| 16 hex digits | 24,116 |
| 12 bytes in base64 | 26,411 |

The rule catches mistakes. It passes `P4ssw0rdP4ssw0rd1x`, a heading of exactly 26 capitals, and a commit's hash, and no rule could tell the last from a token.

## Files as people save them

A token file was tried in 11 forms, a coordinator's configuration in 29 and a party's in 25. Each gave the clean result, or a message that names the cause. TOML forbids a bare CR, and the refusal names that character.
