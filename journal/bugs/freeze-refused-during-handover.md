# During a handover a freeze was refused, and the key signed

**Found by** a model tester.

**Cause.** Old parties certified nothing once they knew of a successor, and a gateway reached that only with the new manifest.

**Fix.** They certify freezes, and a coordinator [links to the successor](../facts.md) as soon as it hears of one. While the new parties are down the call still gets `retry`, but the key stops signing.

**Test.** `TestFreezesSucceedThroughoutAHandover` in `test/e2e`.

State: fixed
