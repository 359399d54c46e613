# A party that returned with 256 old marks dropped the newest, and counted as level

**Found by** a model's review, with a unit probe.

With three such parties and a wiped fourth, a poll succeeded without the newest mark. A new cell could also answer before it had a twin's list.

**Cause.** A mark that did not fit was dropped, and its peer still counted as heard.

**Fix.** A full store's oldest mark gives way to a later one from a peer. If a mark still does not fit, that peer does not count for its store, and its list is fetched again. Refusing alone was tried first, and is not enough: three parties that have all dropped a mark vouch for each other. A party also awaits its linked twins' lists, and until then reports a gap (rule 37).

**Cost.** None.

**Test.** `TestPartiesThatReturnWithAFullListKeepTheNewestMark`, `TestAPartyFetchesAgainWhatItHadNoRoomFor` and `TestANewCellAnswersOnlyOnceItHasItsTwinsMarks` in `internal/party/marks`.

State: fixed
