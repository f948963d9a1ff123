package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/norvane/dagkv/internal/history"
	"github.com/norvane/dagkv/internal/testkit/nodeprocess"
	"github.com/norvane/dagkv/internal/workload"
)

const (
	natsBucket        = "orders"
	natsStream        = "KV_" + natsBucket
	natsSubjectPrefix = "$KV." + natsBucket + "."
	natsHubDomain     = "hub"
	natsBatchSize     = 4000
	// natsOperationHeader marks a delete, as KeyValue.Delete does.
	natsOperationHeader = "KV-Operation"
)

// natsSystem is a JetStream KV bucket on a hub server, mirrored by a leaf server.
type natsSystem struct {
	env    *environment
	binary string
	// setting is a preset name or a list of options. See parseNATSOptions.
	setting string
}

func (s *natsSystem) getName() string { return "nats " + s.setting }

// natsServer is a running nats-server and a client connected to it.
type natsServer struct {
	process    *nodeprocess.Process
	connection *nats.Conn
	jetStream  jetstream.JetStream
}

func (s *natsSystem) startServer(ctx context.Context, domain, storeDirectory, configuration string, command nodeprocess.Command) (*natsServer, error) {
	address, err := nodeprocess.AllocateAddress()
	if err != nil {
		return nil, err
	}
	configurationFile := filepath.Join(s.env.workDirectory, domain+".conf")
	configuration += fmt.Sprintf("\nlisten: %q\nserver_name: %s\njetstream { domain: %[2]s, store_dir: %q }\n", address, domain, storeDirectory)
	if err := os.WriteFile(configurationFile, []byte(configuration), 0o600); err != nil {
		return nil, err
	}
	command.Binary, command.Arguments, command.LogFile = s.binary, []string{"--config", configurationFile}, configurationFile+".log"
	server := &natsServer{}
	if server.process, err = nodeprocess.StartProcess(command); err != nil {
		return nil, err
	}
	err = waitUntil(ctx, func() (bool, error) {
		if !server.process.IsRunning() {
			log, _ := os.ReadFile(command.LogFile)
			return false, fmt.Errorf("nats-server exited: %s", log)
		}
		server.connection, _ = nats.Connect(address) // It fails until the server listens.
		return server.connection != nil, nil
	})
	if err == nil {
		server.jetStream, err = jetstream.New(server.connection, jetstream.WithDefaultTimeout(time.Minute))
	}
	if err != nil {
		server.process.Kill()
		return nil, err
	}
	return server, nil
}

func (s *natsServer) stop() error {
	s.connection.Close()
	return s.process.Stop()
}

// loadBucket writes the history to a new bucket with the default history of one revision per key.
func (s *natsSystem) loadBucket(ctx context.Context, spec history.Spec, directory string) (err error) {
	hub, err := s.startServer(ctx, natsHubDomain, directory, "", nodeprocess.Command{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, hub.stop()) }()
	if _, err := hub.jetStream.CreateKeyValue(ctx, jetstream.KeyValueConfig{Bucket: natsBucket}); err != nil {
		return err
	}
	var publishedCount int
	for write := range spec.GenerateWrites() {
		message := &nats.Msg{Subject: natsSubjectPrefix + write.Key, Data: write.Value}
		if write.IsDelete {
			message.Header = nats.Header{natsOperationHeader: {"DEL"}}
		}
		// One acknowledged write per batch paces the publisher and proves that none was dropped.
		if publishedCount++; publishedCount%natsBatchSize != 0 && publishedCount != spec.WriteCount {
			if err := hub.connection.PublishMsg(message); err != nil {
				return err
			}
		} else if _, err := hub.jetStream.PublishMsg(ctx, message,
			jetstream.WithExpectLastSequence(uint64(publishedCount-1))); err != nil {
			return fmt.Errorf("publish write %d: %w", publishedCount, err)
		}
	}
	return nil
}

func (s *natsSystem) startSource(ctx context.Context, spec history.Spec, link link) (source, error) {
	options, err := parseNATSOptions(s.setting, link)
	if err != nil {
		return nil, err
	}
	writes, err := s.env.summarizeWrites(spec)
	if err != nil {
		return nil, err
	}
	directory, _, err := loadCached(s.env, "nats", spec, fingerprintWorkload(spec.Workload), func(directory string) (struct{}, error) {
		return struct{}{}, s.loadBucket(ctx, spec, directory)
	})
	if err != nil {
		return nil, err
	}
	hub := &natsHub{system: s, options: options, writeCount: spec.WriteCount, expectedState: writes.LastWriteState}
	if hub.leafAddress, err = nodeprocess.AllocateAddress(); err != nil {
		return nil, err
	}
	configuration := fmt.Sprintf("leafnodes { listen: %q, no_advertise: true, compression: %q }", hub.leafAddress, options.compression)
	hub.natsServer, err = s.startServer(ctx, natsHubDomain, directory, configuration, nodeprocess.Command{
		Environment: options.environment, Limits: nodeprocess.Limits{CPUs: s.env.sourceCPUs},
	})
	return hub, err
}

type natsHub struct {
	*natsServer
	system        *natsSystem
	options       natsOptions
	leafAddress   string
	writeCount    int
	expectedState workload.StateDigest
}

func (h *natsHub) getAddress() string { return h.leafAddress }

func (s *natsServer) readUsage() (nodeprocess.Usage, error) { return s.process.ReadUsage() }

// startReceiver sets no memory cap, since a mirror of 2 million keys needs several times a tablet's memory.
func (h *natsHub) startReceiver(ctx context.Context, directory, peerAddress string) (receiver, error) {
	configuration := fmt.Sprintf(`leafnodes { reconnect: %q, remotes: [{ url: "nats-leaf://%s", compression: %q }] }`,
		h.options.reconnectInterval, peerAddress, h.options.compression)
	server, err := h.system.startServer(ctx, "leaf", directory, configuration, nodeprocess.Command{
		Environment: h.options.environment, Limits: nodeprocess.Limits{CPUs: h.system.env.receiverCPUs},
	})
	if err != nil {
		return nil, err
	}
	leaf := &natsLeaf{natsServer: server, hub: h}
	if err := leaf.createMirror(ctx); err != nil {
		return nil, errors.Join(err, server.stop())
	}
	return leaf, nil
}

type natsLeaf struct {
	*natsServer
	hub    *natsHub
	mirror jetstream.Stream
}

// createMirror first waits for the hub's API, since a mirror that cannot reach it retries only after seconds.
func (l *natsLeaf) createMirror(ctx context.Context) error {
	apiPrefix := "$JS." + natsHubDomain + ".API"
	subscription, err := l.connection.SubscribeSync(nats.NewInbox())
	if err != nil {
		return err
	}
	// The hub's reply is not awaited, which saves a round trip: until the leaf has
	// the hub's subscriptions, it answers "no responders" before Flush returns.
	err = waitUntil(ctx, func() (bool, error) {
		err := errors.Join(l.connection.PublishRequest(apiPrefix+".INFO", subscription.Subject, nil), l.connection.Flush())
		_, replyError := subscription.NextMsg(time.Millisecond)
		return !errors.Is(replyError, nats.ErrNoResponders), err
	})
	if err = errors.Join(err, subscription.Unsubscribe()); err != nil {
		return fmt.Errorf("wait for the leaf connection: %w", err)
	}
	// CreateKeyValue builds the same configuration for a mirror, but cannot set PersistMode.
	l.mirror, err = l.jetStream.CreateStream(ctx, jetstream.StreamConfig{
		Name: natsStream, MaxMsgsPerSubject: 1, Discard: jetstream.DiscardNew,
		AllowRollup: true, DenyDelete: true, AllowDirect: true, MirrorDirect: true,
		Mirror:      &jetstream.StreamSource{Name: natsStream, External: &jetstream.ExternalStream{APIPrefix: apiPrefix}},
		PersistMode: l.hub.options.persistMode,
	})
	return err
}

func (l *natsLeaf) readProgress(ctx context.Context) (float64, error) {
	info, err := l.mirror.Info(ctx)
	if err != nil {
		return 0, err
	}
	return float64(info.State.LastSeq) / float64(l.hub.writeCount), nil
}

func (l *natsLeaf) verifyState(ctx context.Context) error {
	consumer, err := l.mirror.OrderedConsumer(ctx, jetstream.OrderedConsumerConfig{})
	if err != nil {
		return err
	}
	messages, err := consumer.Messages(jetstream.PullMaxMessages(natsBatchSize))
	if err != nil {
		return err
	}
	defer messages.Stop()
	var state workload.StateDigest
	for range l.mirror.CachedInfo().State.Msgs {
		message, err := messages.Next(jetstream.NextContext(ctx))
		if err != nil {
			return err
		}
		if message.Headers().Get(natsOperationHeader) == "" {
			state.AddHash(workload.HashRecord(strings.TrimPrefix(message.Subject(), natsSubjectPrefix), message.Data()))
		}
	}
	return expectEqual("state", state, l.hub.expectedState)
}
