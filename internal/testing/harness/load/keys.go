package load

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"keelway.example/oncesig/client"
)

// keysAtOnce are made before the list is added to, and progress is shown.
const keysAtOnce = 250_000

const keyBytes = len(client.KeyID{})

// label is that of the key with an index.
func label(index int) string { return fmt.Sprintf("load-%08d", index) }

// Keys makes the first n keys through one of the coordinators, or finds them if they exist.
func (c *Client) Keys(ctx context.Context, coordinators []Coordinator, n int) ([]client.KeyID, error) {
	return c.KeysFrom(ctx, coordinators, 0, n)
}

// KeysFrom is Keys for the n keys that begin at an index.
func (c *Client) KeysFrom(ctx context.Context, coordinators []Coordinator, first, n int) ([]client.KeyID, error) {
	cfg := client.Config{Access: c.Access, Timeout: time.Minute}
	for _, coordinator := range coordinators {
		cfg.Coordinators = append(cfg.Coordinators, coordinator.URL)
	}
	sdk, err := client.New(cfg)
	if err != nil {
		return nil, err
	}
	defer sdk.Close()
	labels := make([]string, n)
	for i := range labels {
		labels[i] = label(first + i)
	}
	keys, err := sdk.CreateKeys(ctx, "", labels, nil)
	// Parties that are ready may have yet to be reached by a coordinator, which then refuses at once.
	for deadline := time.Now().Add(cfg.Timeout); errors.Is(err, client.ErrRetry) && ctx.Err() == nil && time.Now().Before(deadline); {
		time.Sleep(100 * time.Millisecond)
		keys, err = sdk.CreateKeys(ctx, "", labels, nil)
	}
	ids := make([]client.KeyID, len(keys))
	for i, key := range keys {
		ids[i] = key.ID
	}
	return ids, err
}

// KeyList is the IDs of a cluster's keys, end to end, in the order of their labels.
type KeyList []byte

// Len is the number of keys.
func (l KeyList) Len() int { return len(l) / keyBytes }

// First cuts the list to n keys at most.
func (l KeyList) First(n int) KeyList { return l[:min(n, l.Len())*keyBytes] }

func (l KeyList) at(index int) client.KeyID { return client.KeyID(l[index*keyBytes:]) }

// IDs returns the keys.
func (l KeyList) IDs() []client.KeyID {
	ids := make([]client.KeyID, l.Len())
	for i := range ids {
		ids[i] = l.at(i)
	}
	return ids
}

// ListedKeys is Keys with a record in a file. A later run on the same cluster makes only
// the keys that the file lacks, and warms no cache by asking for the rest.
func (c *Client) ListedKeys(ctx context.Context, coordinators []Coordinator, n int, path string, progress func(made int)) (KeyList, error) {
	list, err := c.readList(ctx, coordinators, path)
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := file.Truncate(int64(len(list))); err != nil {
		return nil, err
	}
	for list.Len() < n {
		ids, err := c.KeysFrom(ctx, coordinators, list.Len(), min(keysAtOnce, n-list.Len()))
		if err != nil {
			return nil, err
		}
		written := len(list)
		for _, id := range ids {
			list = append(list, id[:]...)
		}
		if _, err := file.Write(list[written:]); err != nil {
			return nil, err
		}
		if n > keysAtOnce {
			progress(list.Len())
		}
	}
	return list.First(n), nil
}

// readList returns nothing if the cluster has another key for the list's last label, as it has after losing every disk.
func (c *Client) readList(ctx context.Context, coordinators []Coordinator, path string) (KeyList, error) {
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	list := KeyList(data)
	if list.Len() == 0 {
		return nil, nil
	}
	last, err := c.KeysFrom(ctx, coordinators, list.Len()-1, 1)
	if err != nil || last[0] != list.at(list.Len()-1) {
		return nil, err
	}
	return list.First(list.Len()), nil
}
