# A credential that is useless to whoever receives it

**Stands.** The code is in `internal/trust/credential`.

## The problem

A client's credential was one fixed tag for one coordinator. The SDK asked a coordinator for its number and sent the
matching tag. That failed in two ways, each shown by a small script.

- A coordinator could claim another's number, collect the credential, and use it there. With bad tags it then ran up the
  client's count of denials, and the client was throttled.
- Behind a balancer that spreads calls, the number came from one coordinator and the call went to the next: `denied`.

## What is possible

A coordinator that passes a call on to another cannot be told from a balancer. So anything that works behind a balancer
lets a receiver forward what it was sent. The most that can be had is that it can do nothing else: not change the call, make
another, or send it twice. That ruled out our first three ideas before any was built.

| Design | Why not |
|---|---|
| The coordinator proves its number | The thief relays the proof. |
| Bind to the TLS session, or to the URL | A balancer ends TLS. Coordinators behind one share its URL. |
| One fixed tag for each coordinator, all in one header | The receiver gets them all. |
| A random credential for each connection, with its own queue | The thief still gains an accepted client's share, and a client can mint shares. |
| An Ed25519 signature on each call | Client keys are X25519 only, and a check costs a whole V on a budget of three. |
| **A tag for each coordinator, on this call's hash and a nonce** | Built. |

## What was built

The header holds the client's public key, the hash of the call, a time, a nonce and an 8-byte tag for each coordinator of
the manifest: 200 characters for seven. The hash is in the header so that the tag can be checked before the body is read;
the body must then match it. A stream reaches one coordinator and stays there, so its greeting gives that coordinator's
number and a challenge, and each batch has one tag, on its calls and its place in the stream. Without that, the header of
a stream would open an endless one.

Refusing a replay needs memory, and bounded memory needs a clock. Nothing else in the system trusts a clock, and a proxy
may honestly repeat a call. The way out was to remember that a credential decides only whose share a call takes. One that
was seen before, or is 15 s out, is not refused: its call waits with the strangers, which anyone may do. So a wrong clock
costs priority under overload and nothing more. The old fixed credential fell into the same class at no cost, so programs
built on the earlier SDK still sign.

Checking a credential took 3.3% of a JSON coordinator's CPU in a profile at the peak.

## A wrong guess

At first each unproven call was put to the parties before it could burn a nonce, as a stranger's is. The harness still
sent the old credential then, and at 30,000 a second only 21% of its requests were in time, on a busy machine; the questions were
750 bytes a signature. Now an unproven call of an accepted client goes straight to a lane, until 256 strangers' calls in a row
have been denied.

## Left open

A coordinator that a client dials can forward the client's streams to another, and so hold connections there in its name. It can
keep one only while it forwards the client's own batches: a connection with no proven call for 15 to 30 s may be closed.

## Tokens and certificates

Every other file that a node reloads leaves the old version in force when the new one is bad. A token is replaced because
it has leaked, so a missing or malformed token file opens nothing, and open streams of the old token end. A file may
hold several tokens, so that a planned change has no gap. A certificate is the opposite case: a valid one is never given
up for one that has expired, and one that is not valid yet is served when it becomes so.
