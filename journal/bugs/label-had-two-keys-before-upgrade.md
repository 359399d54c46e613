# A label that 0.2.0 had given two keys named one of them by a guess

**Found by** a model's review of the rules for labels.

**How it showed.** Release 0.2.0 could give a label one key in each of two cells, and a restore by 0.5.0 could leave two in equal rank. The label then named the lower ID, with only the alarm `label_clash`.

**Cause.** Each of the two may have been given out, and nothing records which came first.

**Fix.** A party that holds such a pair refuses to find or create by that label until one of the two is disabled. Both sign by their IDs meanwhile, and are listed. A handover waits likewise, unless some old party knows the order.

**Cost.** The operators must act before that label works again. If they disable the lower ID it never does, since a label does not move.

**Test.** `TestALabelWhoseKeysTieNamesNeitherUntilOneIsDisabled` in internal/keys. It makes the pair as 0.5.0 did; no disk of 0.2.0 with such a pair was tried.

State: fixed
