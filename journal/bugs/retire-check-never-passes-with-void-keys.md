# With a void key in the old epoch, `succession check` could never pass

**Found by** a model tester (successions).

`backup list` printed the void key under the label that it had lost, and the check demanded that label of the successor. Such a key is listed by its ID alone.

Test: `TestABackupListsAVoidKeyWithoutItsLabel` in `internal/keys`.

State: fixed
