package callers

import (
	"errors"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/ops/cli/command"
	"keelway.example/oncesig/internal/protocol/service"
)

func TestCommandsTakeAJob(t *testing.T) {
	u := newAPIUser(t, apitest.NewJobStore().In("ours"))
	u.run("keys", "create", "treasury")
	about := func(verb, job string, more ...string) []string {
		return append([]string{verb, "--job", job, "--key", "treasury", "-m", "pay 5"}, more...)
	}
	signature := u.run(about("sign", "payout")...)
	for _, args := range [][]string{about("sign", "payout\r\n"), about("lookup", "payout"), {"lookup", "--job", "payout"}} {
		if got := u.run(args...); got != signature {
			t.Errorf("%q gave %s", args, got)
		}
	}
	if out := u.run("lookup", "--job", "payout", "--json"); !strings.HasPrefix(out, `{"job":"payout","key"`) || strings.Contains(out, `"message"`) {
		t.Errorf("got %s", out)
	}
	if out := u.run(about("cancel", "unwanted")...); out != "never_signed" {
		t.Errorf("got %s", out)
	}
	u.fails("cancelled", about("sign", "unwanted")...)
	u.fails("id_conflict", about("sign", "payout", "--path", "child")...)
	u.fails("empty", about("sign", "")...)
	u.fails("job", "sign", "--job-space", "some", "--key", "treasury", "-m", "pay 5")
	u.fails("not both", about("sign", "payout", "--request-id", "x")...)
	u.fails("not both", about("cancel", "payout", "x")...)

	u.gateway.Handle(apitest.Refuse(service.Denied))
	u.fails("denied", about("sign", "doubtful")...)
	_, _, err := u.try("", "lookup", "--job", "doubtful") // which waits out the job's first two seconds
	if exit, _ := errors.AsType[command.ExitStatus](err); exit.Status != statusUnfinished {
		t.Errorf("a job that was denied looks up as %v", err)
	}
	u.gateway.Handle(apitest.Doubt(7))
	for job, want := range map[string]struct {
		out    string
		status int
	}{"payout": {"signed " + signature, statusSigned}, "doubtful": {"withdrawn", statusOutcomeUnknown}} {
		out, _, err := u.try("", about("cancel", job)...)
		if exit, _ := errors.AsType[command.ExitStatus](err); out != want.out || exit.Status != want.status {
			t.Errorf("%s gave %q and %v", job, out, err)
		}
	}
}
