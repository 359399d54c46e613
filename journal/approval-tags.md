# How a party knows that a client asked

**Stands.** The code is in `internal/trust/approval`.

## Problem

Rule 16 has each of four signers check a client's approval of every request. The whole cluster has about 100 us of CPU
for a signature, so the check has to cost well under a microsecond, four times over, and the client pays for seven tags.

## Options

`go test ./internal/approval ./internal/policy -run - -bench .`, on one core of a shared 32-core machine with SHA and AES
instructions, while other work ran:

| Option | For each party | For a signature (4 checks) |
|---|---|---|
| The client signs with Ed25519 | 49,206 ns | 197 us, twice the whole budget |
| HMAC-SHA256 of the digest, with its state reused | 176 ns | 0.7 us |
| AES-256 CBC-MAC of the digest (chosen) | 33 ns | 0.13 us |

The digest costs 222 ns more under any option. A party's whole gate (find the client, check the tag, the group and the
disabled keys) takes 94 ns and allocates nothing. The rivals stay in `internal/approval/rivals_test.go`.

CBC-MAC is unsafe over messages of varying length. Here the type fixes the length: a digest is exactly two blocks, and a
test compares the tag with the standard library's CBC mode. It also needs no hash state for each client.

## What it gives up

A party can make its own tag, so an audit record shows which client a party believed, and does not prove it to others.
A client can also send good tags to some parties and bad ones to the rest, which a signature would not allow.

## Wrong guesses

The aim for the digest was 0.1 us. It is twice that: domain, cluster, key, message hash, stamp and name fill three
SHA-256 blocks. The tag's key already binds the cluster, so dropping it would save a block for names of up to 16 bytes.
That is under 0.5 us a signature, and was left alone.

Agreeing on a tag key costs an X25519. Doing that for every client when a policy loads would pause a party in proportion
to its list, so each key is agreed on first use.
