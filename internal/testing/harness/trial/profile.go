package trial

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"

	"golang.org/x/sync/errgroup"
)

// profile saves profiles of the busiest party, the busiest coordinator and the
// harness, from the middle half of the load or 30 s of it.
func (t *trial) profile(ctx context.Context, zero time.Time, length time.Duration) {
	select {
	case <-time.After(time.Until(zero.Add(length / 4))):
	case <-ctx.Done():
		return
	}
	seconds := max(1, min(30, int(length.Seconds()/2)))
	ctx, cancel := context.WithTimeout(ctx, time.Duration(seconds+10)*time.Second) // the node may be paused
	defer cancel()
	var all errgroup.Group
	for name, party := range map[string]bool{"party": true, "coordinator": false} {
		base := "http://" + t.stage.Busiest(party) + "/debug/pprof/"
		all.Go(func() error {
			return errors.Join(
				t.save(name+".cpu.pprof", fetch(ctx, fmt.Sprint(base, "profile?seconds=", seconds))),
				t.save(name+".heap.pprof", fetch(ctx, base+"heap")))
		})
	}
	all.Go(func() error {
		return t.save("harness.cpu.pprof", func(w io.Writer) error {
			defer pprof.StopCPUProfile()
			err := pprof.StartCPUProfile(w)
			select {
			case <-time.After(time.Duration(seconds) * time.Second):
			case <-ctx.Done():
			}
			return err
		})
	})
	if err := all.Wait(); err != nil {
		t.say("a profile is missing: %v", err)
	}
}

func (t *trial) save(name string, write func(io.Writer) error) error {
	if err := os.MkdirAll(t.Profiles, 0o755); err != nil {
		return err
	}
	f, err := os.Create(filepath.Join(t.Profiles, name))
	if err != nil {
		return err
	}
	return errors.Join(write(f), f.Close())
}

func fetch(ctx context.Context, url string) func(io.Writer) error {
	return func(w io.Writer) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
		if err != nil {
			return err
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("%s: %s; profiles need the binaries of `make profile`", url, response.Status)
		}
		_, err = io.Copy(w, response.Body)
		return err
	}
}
