//go:build linux

package main

import (
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/frost"
)

// ceiling does only a share's cryptography, on every core that it may use: the nonces'
// commitments, the group commitment with its hashes, and the share.
func ceiling() error {
	const life = 3 * time.Second
	key, _, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	var shares atomic.Int64
	var all errgroup.Group
	begun, message := time.Now(), make([]byte, messageSize)
	for range runtime.NumCPU() {
		all.Go(func() error {
			commitments, pairs, requests := make([]frost.Commitment, *batch), make([]frost.Nonce, *batch), make([]frost.Request, *batch)
			for time.Since(begun) < life {
				var seed frost.Seed
				rand.Read(seed[:])
				nonces := frost.FROST3.NewNonces(&seed, nil)
				nonces.Commit(commitments)
				for i := range requests {
					requests[i] = frost.Request{Key: curve.Encoded(key), Commitments: commitments[i : i+1], Message: message}
				}
				round, err := frost.FROST3.Prepare([]uint8{1, 2, 3, 4}, requests)
				if err != nil {
					return err
				}
				nonces.Pairs(pairs, 0)
				for i := range pairs {
					round.Sign(i, 1, new(frost.KeyShare), &pairs[i])
				}
				shares.Add(int64(*batch))
			}
			return nil
		})
	}
	err = all.Wait()
	fmt.Println(float64(shares.Load())/time.Since(begun).Seconds(), cpuOf(os.Getpid())/float64(shares.Load()))
	return err
}
