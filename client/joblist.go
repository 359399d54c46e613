package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"iter"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
)

// jobsInPage leaves a gateway time to read a page that is not in its store's cache.
const jobsInPage = 500

// Denied is the outcome that a listing shows for a job whose key this client may not use.
const Denied Outcome = pb.OutcomeDenied

// Damaged is the outcome that a listing shows for a job that the store cannot read.
const Damaged Outcome = pb.OutcomeDamaged

// JobFilter says which jobs to list. Its zero value takes all.
type JobFilter struct {
	// Key takes the jobs of that key and its children, or with Path those of that one child.
	Key  *KeyID
	Path *string
	// Since and Until bound when a job ended. Until is outside the span.
	Since, Until time.Time
}

// ListedJob is a job that has ended. A gateway keeps no message, so all of this is only its word.
type ListedJob struct {
	ID      string // empty for a signature made through Vault's API
	Ended   time.Time
	Outcome Outcome // Signed, NeverSigned, or Withdrawn; or Denied or Damaged, which have none of the rest
	Key     KeyID
	Path    string
	// Digest is the SHA-256 of the key, a byte with the path's length, the path and the message.
	Digest    [sha256.Size]byte
	RequestID RequestID // under which it was signed
	Signature []byte
}

// List yields the jobs that have ended, oldest first, and stops after an error. It has each that had ended when it began.
func (g *GatewayJobs) List(ctx context.Context, f JobFilter) iter.Seq2[ListedJob, error] {
	return func(yield func(ListedJob, error) bool) {
		for cursor := ""; ; {
			page, err := atGateways(ctx, g, 0, func(ctx context.Context, api pb.SignerClient, space string) (*jobPage, error) {
				return f.page(ctx, api, space, cursor)
			})
			if err != nil {
				yield(ListedJob{}, err)
				return
			}
			for _, job := range page.jobs {
				if !yield(job, nil) {
					return
				}
			}
			if cursor = page.next; cursor == "" {
				return
			}
		}
	}
}

type jobPage struct {
	jobs []ListedJob
	next string
}

func (f *JobFilter) page(ctx context.Context, api pb.SignerClient, space, cursor string) (*jobPage, error) {
	request := &pb.ListJobsRequest{Path: f.Path, Since: spellTime(f.Since), Until: spellTime(f.Until), Limit: jobsInPage, Cursor: cursor, JobSpace: space}
	if f.Key != nil {
		request.Key = new(f.Key.String())
	}
	reply, err := api.ListJobs(ctx, request, withToken)
	if err != nil {
		return nil, err
	}
	page := &jobPage{jobs: make([]ListedJob, len(reply.Jobs)), next: reply.Next}
	for i, in := range reply.Jobs {
		job := &page.jobs[i]
		*job = ListedJob{ID: in.Job, Outcome: Outcome(in.Outcome), Path: in.Path, RequestID: RequestID(in.RequestId), Signature: in.Signature}
		copy(job.Digest[:], in.Digest)
		var keyErr error
		other := false
		if job.Outcome != Denied && job.Outcome != Damaged {
			job.Key, keyErr = ParseKeyID(in.Key)
			other = f.Key != nil && job.Key != *f.Key || f.Path != nil && job.Path != pb.Label(*f.Path)
		}
		job.Ended, err = time.Parse(time.RFC3339, in.Ended)
		if errors.Join(err, keyErr) != nil || other {
			return nil, errOtherRequest
		}
	}
	return page, nil
}

func spellTime(at time.Time) *string {
	if at.IsZero() {
		return nil
	}
	return new(at.UTC().Format(time.RFC3339Nano))
}
