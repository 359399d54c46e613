# At an idle gateway, a job that got `unknown_key` or `denied` left its name free

**Found by** a model, reading the code.

The manual promised that the first call binds a name even if it is refused. Another message was then signed under it.

**Cause.** A gateway [binds names only for a client that may use some key](denied-client-binds-names.md), and asked only about the job's own.

**Fix.** The parties now call a key unknown, in that question, only to a client that may use some group. So that answer lets the gateway bind. After a denial it asks about a key that cannot exist.

**Cost.** A second question for a refused job at an idle gateway. While the parties can call no key unknown, that job gets `retry`.

**Since then** [one question](../may-this-client-sign.md) has replaced that.

**Test.** `TestARefusedJobBindsItsNameAtAnIdleGateway` and `TestAClientThatMayNotSignBindsNoName` in `test/access`.

State: fixed
