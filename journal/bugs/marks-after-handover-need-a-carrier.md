# Marks that are made after a handover reach the successor only through a coordinator that both epochs list

**Found by** a model's reading of [the fix for the earlier marks](successor-never-gets-the-marks.md).

A gateway signs jobs after `succession run`, and never gets the successor's manifest. It is replaced by one that only the successor lists, and just then the store goes back to before those jobs. They are signed again.

**Cause.** The epochs' parties have no links to each other, and neither gateway can reach both.

By reading, earlier marks need such a coordinator too if the old parties have over 2,048 of gateways', as after a dishonest coordinator's flood. The new parties drop the rest, and the handover goes on, since that coordinator could otherwise stop it for good. Carrying the smallest accounts first would spare the honest ones.

**Weighed.** Old parties could refuse to witness for a gateway that lacks the successor's manifest, but jobs would then stop until every owner had installed it. The successor could refuse until the old epoch has stopped witnessing, which is only at its retirement.

**Left to try.** Have old parties hand the successor's manifest to such a gateway, for polls alone.

**Test.** `test/open/testdata/campaign/marks-after-handover-need-a-carrier.mjs`.

State: open
