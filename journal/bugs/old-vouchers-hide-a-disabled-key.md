# A coordinator could hide that a stored key is disabled, by repeating old vouchers

**Found by** a model tester (the Go SDK).

After all seven operators had disabled a key, a relay answered `keys show` and `keys create` with earlier replies, and both printed the key as usable.

A voucher covered nothing fresh. That is right for ID, group and label, but the state can change. `VouchKeys` takes a random challenge, which the parties sign under a purpose of its own, and the SDK always sends one.
Vouchers with no challenge keep their form, so that programs in other languages go on working.

The vouchers that come with new keys have no challenge, so the SDK passes them over, and making keys with a client's secret takes one more round trip. Carrying a challenge for each call through
key generation would save that, for a field in four more messages. The SDK never falls back to the old form, so it reads keys only from nodes that know the challenge.

Test: `TestOldVouchersDoNotShowThatAKeyIsStillLive` in `client`, with a planted break.

State: fixed
