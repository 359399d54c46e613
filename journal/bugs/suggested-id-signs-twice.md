# For a signed ID with a stray first character, the refusal suggested a new ID

**Found by** a model tester (clients).

An ID with a space, a byte order mark or a quotation mark before it was taken for a bare name. The caller was told to store a newly stamped one, which got a second signature.

**Fix.** Text that holds most of a stamp gets no suggestion, and the refusal says that it looks damaged.

**Test.** `TestADamagedIDIsNotOfferedANewStamp` in `internal/node/apiserver`.

State: fixed
