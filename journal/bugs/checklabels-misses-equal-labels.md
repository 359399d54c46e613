# `CheckLabels` passed a list that `CreateKeys` refused

**Found by** a model tester (the SDK).

It looked for repeats before it normalized the labels, so it missed one label in two Unicode forms.

**Fix.** It normalizes first.

**Test.** `TestCheckLabelsSeesOneLabelInTwoForms` in `client`.

State: fixed
