package dev_test

import (
	"fmt"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/trust/manifest"
)

func portsFrom(port int) func() string {
	return func() string { port++; return fmt.Sprint("127.0.0.1:", port-1) }
}

func TestReopeningKeepsTheCluster(t *testing.T) {
	dir := t.TempDir()
	first, err := dev.Write(dir, dev.Plan{Cells: 2, Binding: frost.RFC9591, Address: portsFrom(100)})
	if err != nil {
		t.Fatal(err)
	}
	again, err := dev.Write(dir, dev.Plan{Coordinators: 3, Address: portsFrom(500)})
	if err != nil {
		t.Fatal(err)
	}
	m, err := manifest.Load(again.ManifestPath())
	if err != nil {
		t.Fatal(err)
	}
	if m.Cluster() != first.Cluster.Manifest.Cluster() || again.Token != first.Token {
		t.Error("reopening made another cluster")
	}
	if len(m.Cells) != 2 || len(m.Coordinators) != 3 || m.Cells[0].Addresses[0] != "127.0.0.1:503" {
		t.Errorf("the manifest has %d coordinators and the cells %v", len(m.Coordinators), m.Cells)
	}
	var party config.Party
	if err := config.Load(again.Parties[7].Config, &party); err != nil || party.Cell != 1 {
		t.Errorf("the second cell's first party: %+v, %v", party, err)
	}
	var coordinator config.Coordinator
	if err := config.Load(again.Coordinators[0].Config, &coordinator); err != nil || coordinator.Listen != "127.0.0.1:500" {
		t.Errorf("the first coordinator: %+v, %v", coordinator, err)
	}
	_, err = dev.Write(dir, dev.Plan{Binding: frost.FROST3, Address: portsFrom(100)})
	if err == nil || !strings.Contains(err.Error(), "cannot change") {
		t.Errorf("changing the binding: %v", err)
	}
}
