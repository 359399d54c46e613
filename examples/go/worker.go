// Command worker signs one job file so that the job gets one signature, however
// many workers take it up and wherever they crash.
//
//	ONCESIG_URL=... ONCESIG_TOKEN=... go run ./examples/go [-crash] KEY JOB
//
// Files beside JOB stand in for the columns of a job queue. PATIENCE is how many seconds
// it tries one request ID, 30 by default. An ID that is then in doubt is replaced.
// Client.SignJob does all of this for a job in a database.
package main

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"strings"
	"time"

	"keelway.example/oncesig/client"
)

func main() {
	crash := flag.Bool("crash", false, "die after signing, before the signature is stored")
	flag.Parse()
	if flag.NArg() != 2 {
		log.Fatal("usage: worker [-crash] KEY JOB")
	}
	if err := work(flag.Arg(0), flag.Arg(1), *crash); err != nil {
		log.Fatal(err)
	}
}

func work(keyID, job string, crash bool) error {
	key, err := client.ParseKeyID(keyID)
	if err != nil {
		return err
	}
	patience, err := time.ParseDuration(cmp.Or(os.Getenv("PATIENCE"), "30") + "s")
	if err != nil {
		return fmt.Errorf("PATIENCE: %w", err)
	}
	c, err := client.New(client.Config{
		Timeout:      patience,
		Coordinators: strings.Split(os.Getenv("ONCESIG_URL"), ","),
		Access:       client.Access{Token: os.Getenv("ONCESIG_TOKEN")},
	})
	if err != nil {
		return err
	}
	defer c.Close()

	signature, err := once(job+".sig", func() (string, error) {
		signature, err := sign(c, key, job)
		if err == nil && crash {
			fmt.Println(signature)
			log.Fatal("crashed before storing the signature")
		}
		return signature, err
	})
	if err == nil {
		fmt.Println(signature)
	}
	return err
}

func sign(c *client.Client, key client.KeyID, job string) (string, error) {
	message, err := os.ReadFile(job)
	if err != nil {
		return "", err
	}
	idFile := func(n int) string { return fmt.Sprintf("%s.id%d", job, n) }
	for n := 1; ; n++ {
		if exists(idFile(n + 1)) {
			continue
		}
		// The ID is stored before it is first sent. A replacement finds it there.
		id, err := once(idFile(n), func() (string, error) {
			id, err := c.NewRequestID(context.Background(), "") // a random name, since all clients share the names
			return string(id), err
		})
		if err != nil {
			return "", err
		}
		signature, err := settle(c, client.Request{ID: client.RequestID(id), Key: key, Message: message}, idFile(n)+".given-up")
		if signature != nil || err != nil {
			return base64.StdEncoding.EncodeToString(signature), err
		}
	}
}

// settle returns a request's signature, or nil if the same message must be sent under a new ID.
func settle(c *client.Client, r client.Request, givenUp string) ([]byte, error) {
	if !exists(givenUp) {
		signature, err := c.SignRequest(context.Background(), r)
		switch {
		case errors.Is(err, client.ErrOutcomeUnknown):
			return nil, nil
		case errors.Is(err, client.ErrInDoubt), errors.Is(err, client.ErrCancelled) && exists(givenUp):
		default:
			return signature, err
		}
	}
	// This is stored first, so that other workers do not take the cancel for the end of the job.
	if _, err := once(givenUp, func() (string, error) { return "", nil }); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), client.DefaultTimeout)
	defer cancel()
	end, err := c.Cancel(ctx, r)
	if errors.Is(err, client.ErrInDoubt) { // the parties in reach have cancelled it, and that is enough
		return nil, nil
	}
	return end.Signature, err
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// once returns the value stored at path, first storing one if there is none. Of
// two workers that race, both get the winner's. In SQL this is
// UPDATE jobs SET id = COALESCE(id, $1) WHERE ... RETURNING id.
func once(path string, makeValue func() (string, error)) (string, error) {
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return "", err
	}
	defer dir.Close()
	if _, err = os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		err = offer(path, makeValue)
	}
	if err != nil {
		return "", err
	}
	stored, err := os.ReadFile(path)
	// Whoever stored it may have died before its own sync, and then a power cut would take it back.
	return string(stored), errors.Join(err, dir.Sync())
}

// offer puts a whole value at path, unless another worker has been quicker.
func offer(path string, makeValue func() (string, error)) error {
	value, err := makeValue()
	if err != nil {
		return err
	}
	draft, err := os.CreateTemp(filepath.Dir(path), ".draft")
	if err != nil {
		return err
	}
	defer os.Remove(draft.Name())
	_, err = draft.WriteString(value)
	if err := errors.Join(err, draft.Sync(), draft.Close()); err != nil {
		return err
	}
	if err := os.Link(draft.Name(), path); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}
