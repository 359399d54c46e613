# Derived keys

**Stands.** The code is in `internal/crypto/frost`.

## The problem

A stored key needs all seven parties and a transcript on every disk, so one party down stops customers from signing
up. Rule 25 fixes the arithmetic. What was open was where the child is computed, and what the rest of the system
calls the key.

## What a request names

| Option | For | Against |
|---|---|---|
| The child, with parent and path beside it as evidence | Approvals, the journal and results would not change, since the child commits to both | Every client and gateway pays a base multiplication and an inversion for each request. A stored result could not be checked against the policy, which knows only the parent's group. |
| **Parent and path** | Clients hash a few more bytes | Every form of a request gains a field |

The second was built. Requests without a path keep their digest byte for byte, so old clients' tags still hold.

## Where a party derives

A disabled child is listed by its ID, since in an emergency an operator knows an address and perhaps not its path. So
a party must know the child before it vets a request. None of the first three was built.

| Option | Why not |
|---|---|
| Inside `Prepare`, with the policy asked at release | The least code, but rule 16 has the check before a name is touched |
| In the step, one at a time, only if the policy disables something | About 15 µs each by estimate, under the mutex. Disabling one key would then slow every derived request. |
| A policy entry for (parent, path) | No curve work, but a new policy format, and an address alone could not be disabled |
| **A job before the vetting, for batches that have a path** | Chosen. 1.5 to 1.8 µs a child in batches of 128 (`BenchmarkDerive`, AVX-512). |

Inquiries are few, so they derive singly, and only when the policy disables something.

## What the coordinator pays

It must hash the child into the challenge, so it derives too. But a million children would each have had a term of
their own in the batch check. Since z·B = R + c·(parent + t·B), it checks z − c·t against the parent instead, and all
of a parent's children share one term, as the signatures of one stored key do.

## An empty path

`"path": ""` could have meant no path. A script with an unset variable would then spend from the parent. Every
interface refuses it, which is why the field is optional in the schema and a pointer in `Job`.

## Unicode versions

A path is normalized before it is hashed, and Go 1.27 moves from Unicode 15 to 17, so some paths would have named other keys. Refusing
such paths would lock their funds, and a copy of the tables would be thousands of lines. Unicode promises that assigned characters never
normalize differently, so the characters that 15.0 lacks are now kept from the tables. A digest of about 800,000 texts is the same under both sets of tables, and differs without
the change. On 1.26 million random texts of assigned characters, Go's NFC agreed with ICU's. Only its break after 30 marks differs, so no address is given for those paths either.
