# A batch with many unknown labels was answered after more than a second

**Found by** a model tester (overload).

**How it showed.** A gateway 70 ms from the parties took 1.3 s for a batch with 1,000 labels that had no key, and its sound requests waited as long.

**Cause.** The question for many labels named only the keys that it found. The rest were asked for one by one, 64 at a time, to learn why not.

**Fix.** The parties give a verdict for each label, and the coordinator judges each by itself, so one question is enough. Single calls use the same question. Past 16 under way for one caller, further labels wait and go together. Before, a gateway with an empty cache refused all but about 430 calls at once.

**Test.** `TestUnknownLabelsOfABatchTakeOneRoundTrip` and `TestManyCallsThatMeetAnEmptyCacheTakeFewQuestions` in `internal/node/apiserver`.

State: fixed
