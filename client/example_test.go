package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"

	"keelway.example/oncesig/client"
)

func Example() {
	c, err := client.New(client.Config{
		Coordinators: []string{"https://c1.example:7000", "https://c2.example:7000"},
		Access:       client.Access{Token: os.Getenv("ONCESIG_TOKEN")},
	})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	ctx := context.Background()
	key, err := c.FindKey(ctx, client.DefaultGroup, "treasury")
	if err != nil {
		log.Fatal(err)
	}

	id, err := c.NewRequestID(ctx, "payout-1042") // store it with the job
	if err != nil {
		log.Fatal(err)
	}
	signature, err := c.Sign(ctx, id, key.ID, []byte("pay 5"))
	switch {
	case errors.Is(err, client.ErrInDoubt):
		fmt.Println("try again later, or else cancel the ID and send the same message under a new one")
	case errors.Is(err, client.ErrRetry):
		fmt.Println("try again later, with the same ID")
	case errors.Is(err, client.ErrOutcomeUnknown):
		fmt.Println("send the same message under a new ID")
	case err != nil:
		log.Fatal(err)
	default:
		fmt.Printf("%x\n", signature)
	}
}
