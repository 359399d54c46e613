# One call by a stranger took a core of a coordinator for minutes

**Found by** a model tester (limits).

`/v1/signed-state` must parse the `successor` to learn who is asking. 16 calls with 70,000 unknown keys each took 76 s of CPU in 30 s. The same parser reads manifests from peers and from coordinators,
and a policy file with 30,000 unknown keys took 18 s to refuse.

The TOML decoder is quadratic in three ways: it searches a list of the keys seen, it places an error for each unknown key, and it walks every table inside a list at each `[[table]]`. A bound on distinct keys would have left the last two.
`textfile` first outlines a text in one pass, with the library's own parser, and stops at the first key that the format lacks or at the 257th table inside a list. A key in another letter case counts as unknown; it used to replace the real one unseen.

The handler charges the caller for the memory that decoding may take. It checks one successor at a time and then rests nine times as long, since even a sound text has many signatures. A flood of strangers can thus make
`succession policy` get `retry`, but takes a tenth of one core.

Tests: `TestNoTextCostsMoreThanItsWeight` and `FuzzDecode` in `internal/base/textfile`, and `TestAStrangersSuccessorIsChargedBeforeItIsRead` in `internal/node/apiserver`.

State: fixed
