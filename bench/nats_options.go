package main

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/nats-io/nats.go/jetstream"
)

// natsFastest holds the winners of the sweep in journal/benchmark-method.md, by link. A packet-level link takes those of "wan".
var natsFastest = map[string]string{
	"loopback":      "compression=s2_better,persist=async,gogc=400",
	"loopback-cuts": "compression=s2_better,persist=async,gogc=400,reconnect=10ms",
	"wan":           "compression=s2_better,persist=async,gogc=400",
	"wan-cuts":      "compression=s2_better,persist=async,gogc=400,reconnect=10ms",
	"slow":          "compression=s2_best",
}

type natsOptions struct {
	compression       string
	reconnectInterval string
	persistMode       jetstream.PersistModeType
	environment       []string
}

// parseNATSOptions accepts "default", "fastest", or changes to the defaults such as "compression=off,persist=async".
func parseNATSOptions(setting string, link link) (natsOptions, error) {
	options := natsOptions{compression: "s2_auto", reconnectInterval: "1s"}
	switch setting {
	case "default":
		return options, nil
	case "fastest":
		setting = cmp.Or(natsFastest[link.name], natsFastest["wan"])
	}
	for option := range strings.SplitSeq(setting, ",") {
		switch name, value, _ := strings.Cut(option, "="); {
		case name == "compression":
			options.compression = value
		case name == "reconnect":
			options.reconnectInterval = value
		case name == "gogc":
			options.environment = []string{"GOGC=" + value}
		case option == "persist=async":
			options.persistMode = jetstream.AsyncPersistMode
		default:
			return options, fmt.Errorf("NATS option %q is not compression=MODE, reconnect=DURATION, gogc=PERCENT or persist=async", option)
		}
	}
	return options, nil
}
