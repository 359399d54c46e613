# `keys deal` refused ordinary share files without naming the cause

**Found by** a model tester. Files in UTF-16 or Windows-1252, or with CR line ends, were called bad JSON, and a missing `min_signers` was called too low. The manual's recipe skipped a label that began with a dot.

**Cause.** Shares, labels and lists of keys each had a reader of lines, and that of shares knew only UTF-8 with LF.

**Fix.** All three use `textfile.Lines`. Other encodings and the missing field are named, and the recipe takes hidden files too.

**Cost.** None.

**Test.** `TestAnyLineEndsAndUTF16AreRead` and `TestRefusalsNameTheCauseAndNoSecret` in `internal/keys/sharefile`.

State: fixed
