// Command oncesig-harness runs a oncesig cluster under load and faults, and
// checks its promises from outside.
package main

import (
	"os"

	"keelway.example/oncesig/internal/testing/harness/cli"
)

func main() { os.Exit(cli.Main()) }
