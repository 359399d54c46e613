# A labels file with a narrow no-break space or a word joiner made a second key for what reads as one label

**Found by** a model tester (input).

The check named three characters. It takes Unicode's classes: every space but the plain one, every format character, and the other characters that are drawn as nothing. The two joiners stay, since some scripts are spelled with them.
A label that really has such a character can be given as an argument.

Test: `TestALabelsFileHoldsNothingThatDoesNotShow` in `internal/ops/cli/callers`.

State: fixed
