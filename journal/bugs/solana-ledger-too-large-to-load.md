# The Solana approver could not start on a ledger of over 512 MB

**Found by** a model tester (examples).

It read the whole file into one string. It reads a line at a time, and remembers only the present day's requests.

Test: the restart of the approver on a long ledger, in `test/interop/payments_test.go`.

State: fixed
