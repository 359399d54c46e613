// Command oncesig runs and talks to a threshold signing cluster.
package main

import (
	"os"

	"keelway.example/oncesig/internal/ops/cli"
)

func main() { os.Exit(cli.Main()) }
