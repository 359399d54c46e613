# A reload of HAProxy 3.5.0 once reset a connection

`TestAReloadOfTheBalancerRefusesNoConnection` met one reset on HAProxy 3.5.0, built from source. It passed on 3.0 and 3.3, and 120 times of 120 on 2.6, which CI runs. The cause was not traced. A caller that sends its job again loses nothing by it.

State: untraced
