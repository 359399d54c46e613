// Command sdk makes a key, signs and verifies through Vault's own Go client, at
// VAULT_ADDR with VAULT_TOKEN. It prints each reply as a line of JSON.
package main

import (
	"encoding/json"
	"log"
	"os"

	"github.com/hashicorp/vault/api"
)

func main() {
	c, err := api.NewClient(api.DefaultConfig())
	if err != nil {
		log.Fatal(err)
	}
	show := func(reply *api.Secret, err error) *api.Secret {
		if err == nil {
			err = json.NewEncoder(os.Stdout).Encode(reply)
		}
		if err != nil {
			log.Fatal(err)
		}
		return reply
	}
	vault := c.Logical()
	show(vault.Write("transit/keys/go", map[string]any{"type": "ed25519"}))
	show(vault.Read("transit/keys/go"))
	show(vault.List("transit/keys"))
	signed := show(vault.Write("transit/sign/go", map[string]any{"input": []byte("hi")}))
	show(vault.Write("transit/verify/go", map[string]any{"input": []byte("hi"), "signature": signed.Data["signature"]}))
}
