package interop_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"database/sql"
	"errors"
	"fmt"
	"sync"
	"testing"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/client/sqlstore"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/testing/testcluster"
)

// postgres is for a test that needs a database with the default settings.
func postgres(s testing.TB) *sql.DB {
	return startPostgres(s).open("postgres", postgresPort)
}

// dying is a worker's view of the store, if that worker dies just before it stores a signature.
type dying struct {
	client.JobStore
	lost []byte
}

var errDied = errors.New("died")

func (d *dying) Swap(ctx context.Context, job string, was client.RequestID, next client.JobState) (client.JobState, error) {
	if d.lost = next.Signature; d.lost != nil {
		return client.JobState{}, errDied
	}
	return d.JobStore.Swap(ctx, job, was, next)
}

func TestAJobGetsOneSignature(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	db := postgres(t)
	store, c, key, ctx := sqlstore.New(db), cluster.Client(), cluster.Keys[0].ID, t.Context()
	job := func(id string) client.Job { return client.Job{ID: id, Key: key, Message: []byte("pay " + id)} }
	sign := func(t *testing.T, c *client.Client, j client.Job) []byte {
		signature, err := c.SignJob(ctx, store, j)
		if err != nil || !ed25519.Verify(key.PublicKey(), j.Message, signature) {
			t.Errorf("job %s got %x: %v", j.ID, signature, err)
		}
		return signature
	}
	crash := func(t *testing.T, j client.Job) []byte {
		worker := &dying{JobStore: store}
		if _, err := c.SignJob(ctx, worker, j); !errors.Is(err, errDied) {
			t.Fatal(err)
		}
		return worker.lost
	}
	// No party knows this stamp, as when a job has lain for too long.
	age := func(j client.Job) {
		_, err := db.Exec("UPDATE oncesig_jobs SET request_id = $1 WHERE job = $2", ident.Stamp{Panel: ident.PanelID{1}}.String()+".old", j.ID)
		cluster.Must(err)
	}

	t.Run("after a crash", func(t *testing.T) {
		if j := job("Zoë'; --"); !bytes.Equal(crash(t, j), sign(t, c, j)) {
			t.Error("the replacement got another signature")
		}
	})
	t.Run("among racing workers", func(t *testing.T) {
		workers := []*client.Client{c, cluster.Client(cluster.Coordinators[1])}
		for n := range 20 {
			j := job(fmt.Sprint("race-", n))
			if n%2 == 1 { // they then race to replace its request ID
				crash(t, j)
				age(j)
			}
			var group sync.WaitGroup
			got := make([][]byte, 8)
			for i := range got {
				group.Go(func() { got[i] = sign(t, workers[i%2], j) })
			}
			group.Wait()
			for i := range got {
				if !bytes.Equal(got[i], got[0]) {
					t.Fatalf("%s got two signatures", j.ID)
				}
			}
		}
	})
	t.Run("when the cluster has forgotten it", func(t *testing.T) {
		j := job("forgotten")
		first := sign(t, c, j)
		if age(j); !bytes.Equal(first, sign(t, c, j)) {
			t.Error("it was signed again")
		}
	})
	t.Run("and keeps its earlier IDs", func(t *testing.T) {
		j := job("audited")
		crash(t, j)
		age(j)
		sign(t, c, j)
		var earlier string
		cluster.Must(db.QueryRow("SELECT array_to_string(earlier_request_ids, ' ') FROM oncesig_jobs WHERE job = 'audited'").Scan(&earlier))
		if client.RequestID(earlier).Name() != "old" {
			t.Errorf("the earlier IDs are %q", earlier)
		}
	})
	t.Run("and never one of another request", func(t *testing.T) {
		j := job("changed")
		crash(t, j)
		age(j)
		for _, other := range []client.Job{
			{ID: j.ID, Key: key, Message: []byte("pay more")}, {ID: j.ID, Key: key, Path: new("alice"), Message: j.Message},
			{ID: j.ID, Key: cluster.Keys[1].ID, Message: j.Message},
		} {
			if _, err := c.SignJob(ctx, store, other); !errors.Is(err, client.ErrConflict) {
				t.Errorf("%+v gave %v", other, err)
			}
		}
		if _, err := c.SignJob(ctx, store, client.Job{ID: "empty path", Key: key, Path: new("")}); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("an empty path gave %v", err)
		}
	})
}
