# New disks that copy many keys can move a label that has two

**Found by** `TestKeysThatClashedComeBackFromFewerThanTParties`, once [a change](restored-old-epoch-hides-key-from-successor.md) made two rival runs come in different fetches.

A label has two confirmed keys of equal rank, and operators have disabled one. Then t parties lose their disks, and copy more runs than their memory holds. The label can end up with the disabled key. By reading, any catalog of several fetches could do that before the change.

**Cause.** Such a party confirms runs before the last has come, unless they have a rival. It knew only of the rivals that it had. The second of the pair then came as a junior.

**Fix.** A party's state names its tied runs, up to 256, and a party that copies confirms none of those early.

**Test.** That one.

State: fixed
