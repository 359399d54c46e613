# Sealing a party's secret by two commands

**Stands.** The code is in `internal/trust/secret`.

## The problem

The secret lay in the clear on the operator's machine and on the party's host, so any snapshot of either held it.

## What we chose

`party.secret` holds just what the operator's own command printed, and two environment variables hold the commands.

| Rival | Why not |
|---|---|
| A client for each KMS | Large dependencies in the process that holds the shares |
| A setting in the party's configuration | `party init`, `party pin` and the signing of a successor have no configuration, so each would need flags as well |
| A sealed file that names its own command | Reading a file would run a program, and people guard a sealed file less |
| A format of ours around the ciphertext | It would need commands to seal, reseal and unseal. As it is, the operator's own tools do all three. |

A KMS's client that fails may quote its input, so its complaint loses all long hex and base64. A pipeline reports only its last command's status, and `base64 -d` succeeds on nothing, so empty output counts as failure.
