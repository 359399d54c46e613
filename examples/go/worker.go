// Command worker signs one job file so that the job gets one signature, however
// many workers take it up and wherever they crash.
//
//	ONCESIG_URL=... ONCESIG_TOKEN=... go run ./examples/go [-crash] KEY JOB
//
// Files beside JOB stand in for the columns of a job queue.
package main

import (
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
	c, err := client.New(client.Config{
		Coordinators: strings.Split(os.Getenv("ONCESIG_URL"), ","),
		Access:       client.Access{Token: os.Getenv("ONCESIG_TOKEN")},
	})
	if err != nil {
		return err
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()

	signature, err := once(job+".sig", func() (string, error) {
		signature, err := sign(ctx, c, key, job)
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

func sign(ctx context.Context, c *client.Client, key client.KeyID, job string) (string, error) {
	message, err := os.ReadFile(job)
	if err != nil {
		return "", err
	}
	for n := 1; ; n++ {
		// The ID is stored before it is first sent. A replacement finds it there.
		id, err := once(fmt.Sprintf("%s.id%d", job, n), func() (string, error) {
			id, err := c.NewRequestID(ctx, "") // a random name, since all clients share the names
			return string(id), err
		})
		if err != nil {
			return "", err
		}
		signature, err := c.Sign(ctx, client.RequestID(id), key, message)
		// Only this refusal calls for a new ID, and the message stays the same.
		if !errors.Is(err, client.ErrOutcomeUnknown) {
			return base64.StdEncoding.EncodeToString(signature), err
		}
	}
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
