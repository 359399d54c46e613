# A repeated flag was silently dropped, so `policy await` confirmed a revocation that was not made

**Found by** a model tester (the command line).

`policy disable-key KEY --path a --path b` disabled only the child `b`, and `policy await` with the same flags succeeded while `a` still signed.
`sign -m one -m two` signed `two`.

The flag library keeps a flag's last value. `command.Root` puts one wrapper around every flag of every command, which refuses a second, different value
unless the flag is a list. A script that overrides a flag by repeating it must give it once.
`oncesig dev` is the exception, and takes the last value: its flags guard nothing, and the first form of the fix broke a wrapper that gave a default pool and then its caller's.

Test: `TestARepeatedFlagCountsOrIsRefused` in `internal/ops/cli`, which tries every flag of the tree.

State: fixed
