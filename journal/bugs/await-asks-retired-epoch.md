# `policy await` waited for a retired epoch, and gave no way forward

**Found by** a model, by reading.

**How it showed.** Epoch 3 was drafted, and epoch 2 then retired epoch 1, whose parties were ended. With epoch 3's manifest, the command asked those parties, and failed every time.

**Cause.** That manifest holds epoch 2 as it was at the draft. Coordinators go by it too, and serve epoch 1 again, so the command must not pass.

**Fix.** It learns of the retirement from epoch 2's parties, and says to bring epoch 3 up to date with `manifest revise --predecessor`. After that it passes.

**Test.** `TestARevocationCanBeConfirmedThoughAnEpochWasRetiredAfterTheDraft` in test/e2e follows that advice.

State: fixed
