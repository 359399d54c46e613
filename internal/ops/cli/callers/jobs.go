package callers

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/ops/cli/command"
)

// subject is the job or request ID that a command is about, as its JSON names it.
type subject struct {
	Job string           `json:"job,omitempty"`
	ID  client.RequestID `json:"request_id,omitempty"`
}

// jobFlags name a job at the gateways.
type jobFlags struct{ name, space string }

func addJobFlags(cmd *cobra.Command) *jobFlags {
	f := &jobFlags{}
	cmd.Flags().StringVar(&f.name, "job", "", "your own `NAME` for the signature, which a gateway keeps, in place of a request ID")
	cmd.Flags().StringVar(&f.space, "job-space", "", "use only gateways with this job `SPACE`, without which all must answer, and agree ($ONCESIG_JOB_SPACE)")
	return f
}

func (f *jobFlags) given() bool { return f.name != "" || f.space != "" }

func (f *jobFlags) subject() subject { return subject{Job: pasted(f.name)} }

func (f *jobFlags) at(c *client.Client) *client.GatewayJobs {
	return c.GatewayJobs(cmp.Or(f.space, os.Getenv("ONCESIG_JOB_SPACE")))
}

func (f *jobFlags) of(r client.Request) client.Job {
	job := client.Job{ID: pasted(f.name), Key: r.Key, Message: r.Message, Approval: r.Approval}
	if r.Path != "" {
		job.Path = &r.Path
	}
	return job
}

// orRequestID checks the arguments of a command that takes either.
func (f *jobFlags) orRequestID(cmd *cobra.Command, args []string) error {
	switch {
	case !f.given():
		return oneArg("a request ID")(cmd, args)
	case len(args) > 0:
		return errors.New("give a request ID or --job, not both")
	}
	return nil
}

func (f *jobFlags) lookUp(cmd *cobra.Command, request *requestFlags, withMessage bool) (result client.Result, err error) {
	if withMessage {
		err = request.use(cmd, "", func(c *client.Client, r client.Request) error {
			signature, err := f.at(c).Lookup(cmd.Context(), f.of(r))
			result = resultOf(r, signature)
			return err
		})
		return result, err
	}
	c, err := request.conn.Open()
	if err != nil {
		return result, err
	}
	defer c.Close()
	return f.at(c).LookupUnverified(cmd.Context(), pasted(f.name))
}

// statusUnfinished is for the lookup of a job that has been begun, and that nobody is finishing.
const statusUnfinished = 6

// afterJob adds what to do about a job's refusal.
func afterJob(err error) error {
	switch {
	case errors.Is(err, client.ErrUnfinished):
		return command.ExitStatus{Err: err, Status: statusUnfinished}
	case errors.Is(err, client.ErrRetry):
		return fmt.Errorf("%w\nIt is safe to run the same command again", err)
	}
	return err
}
