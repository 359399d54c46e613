# The Python package waited on idle connections that a firewall had dropped

**Found by** a model tester.

urllib3 keeps a connection for ever, and each hedge took another dead one. Jobs took 2.2 to 3.6 s.

A connection is now closed after 20 s of idleness. A repeat at a silent gateway takes only one that has served since the call began. A new one for every hedge would add handshakes to an overload. Node.js already closes idle connections.

Tests: `test_a_connection_is_used_again_only_while_it_is_recent` and `test_a_repeat_takes_no_connection_that_was_dropped_with_the_first_trys`.

State: fixed
