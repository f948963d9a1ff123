#!/usr/bin/env bash
# Times each data command of the CLI against a tablet on two cores. Values are random base64.
# Usage: bench/cli.sh BINARY KEY_COUNT VALUE_BYTES CPU_LIST
set -eu
binary=$1 key_count=$2 value_bytes=$3 cpus=$4
directory=$(mktemp -d)
trap 'kill $(jobs -p); wait; rm -rf "$directory"' EXIT
export DAGKV_DATA=$directory/data

start_node() {
	taskset -c "$cpus" "$binary" serve --credentials "$directory/tablet.pem" --api 127.0.0.1:0 --listen "" --mdns=false 2>/dev/null &
	node_pid=$!
	until "$binary" scan --limit 1 >/dev/null 2>&1; do kill -0 "$node_pid"; done
}

restart_node() {
	kill "$node_pid"
	wait "$node_pid"
	start_node
	"$binary" get key/1
}

scan_all() { [ "$("$binary" scan --json | wc -l)" -eq "$key_count" ]; }

# time_command LABEL COUNT COMMAND... prints the mean time of COUNT runs.
time_command() {
	local label=$1 count=$2 start=${EPOCHREALTIME/[.,]/}
	shift 2
	for _ in $(seq "$count"); do "$@" >/dev/null; done
	echo "$label: $(((${EPOCHREALTIME/[.,]/} - start) / count / 1000)) ms"
}

base64 -w "$value_bytes" /dev/urandom | head -n "$key_count" | awk '{ printf "{\"key\":\"key/%d\",\"value\":\"%s\"}\n", NR, $0 }' >"$directory/input"
head -c "$value_bytes" /dev/urandom >"$directory/value"
batch_count=$((4000000 / (value_bytes + 400)))
echo "{\"operations\":[$(head -n "$batch_count" "$directory/input" | paste -sd,)]}" >"$directory/batch"
{
	"$binary" fleet init "$directory/fleet"
	"$binary" fleet enroll "$directory/fleet" --name tablet --role tablet --out "$directory/tablet.pem"
	"$binary" init --credentials "$directory/tablet.pem"
} >/dev/null
start_node

# An event's cursor lets a later watch read the whole import as a backlog.
"$binary" watch --json --limit 1 >"$directory/event" &
until grep -q '"key"' "$directory/event"; do "$binary" put key/1 first >/dev/null; done
cursor=$(sed -n '$s/.*"cursor":"\([^"]*\)".*/\1/p' "$directory/event")

time_command import 1 "$binary" import "$directory/input"
time_command "first scan" 1 scan_all
time_command watch 1 "$binary" watch --json --cursor "$cursor" --limit "$key_count"
time_command scan 1 scan_all
time_command status 20 "$binary" status
time_command get 20 "$binary" get key/2
time_command put 20 "$binary" put key/2 --file "$directory/value"
time_command batch 5 "$binary" batch "$directory/batch"
awk '/VmHWM/ { printf "peak RSS: %d MiB\n", $2 / 1024 }' "/proc/$node_pid/status"
time_command restart 3 restart_node
