#!/usr/bin/env bash
# Usage: orders-matrix.sh prepare|run CHECKOUT CACHE
# Measures the main job for the dagkv in CHECKOUT, with several configurations side by side. It needs 32 cores and about 10 GB in CACHE.
# SEED selects the workload. SCALE divides all sizes, for a rehearsal.
set -uo pipefail
mode=$1 checkout=$(realpath "$2") cache=$(realpath -m "$3") scale=${SCALE:-1}
cd "$(dirname "$0")" || exit 1

# An absence counts 250 writes for each second, so a set with fewer initial keys, and a lower rate, reaches 12 hours earlier.
declare -A sizes=(
	[fleet]="--writes $((1400000 / scale)) --keys $((400000 / scale)) --prepare $((300 / scale))s,$((3600 / scale))s"
	[tenth]="--writes $((1480000 / scale)) --keys $((40000 / scale)) --prepare $((4320 / scale))s --rate 25"
	[depot]="--writes $((1300000 / scale)) --keys $((6700 / scale)) --prepare $((720 / scale))s --rate 4.17"
)
declare -A absences=([fleet/5m]=300 [fleet/1h]=3600 [tenth/12h]=4320 [depot/12h]=720)

run_orders() {
	local set=$1
	shift
	# shellcheck disable=SC2086 # The sizes are several arguments.
	"$cache/bench" orders --cache "$cache/$set" --dagkv "$checkout" --reuse --seed "${SEED:-1}" ${sizes[$set]} "$@"
}

# run_lane TABLET_CORES RELAY_CORES CONFIGURATION... Each is SET/ABSENCE/MBIT, and optionally /cuts, /slow or /six.
run_lane() {
	local tablet_cores=$1 relay_cores=$2 configuration set absence mbit variant away
	shift 2
	[[ $scale != 1 ]] || taskset -pc "$relay_cores,$tablet_cores" $BASHPID >/dev/null
	for configuration; do
		IFS=/ read -r set absence mbit variant <<<"$configuration"
		away=empty
		[[ $absence == empty ]] || away=$((absences[$set/$absence] / scale))s
		local options=(--away "$away" --mbit "$mbit" --timeout 5m)
		[[ $scale != 1 ]] || options+=(--cpus "$tablet_cores" --relay-cpus "$relay_cores")
		case $variant in
		cuts) options+=(--cut-every 3s) ;;
		slow) options+=(--tablet-cores 0.5) ;;
		six) options+=(--tablets 6) ;;
		esac
		local log=$cache/run-${configuration//\//-}.log result=ok
		run_orders "$set" "${options[@]}" >"$log" 2>&1 || result="FAILED $(tail -1 "$log" | cut -c1-100)"
		echo "$configuration $(sed -n 's/.* away  *//p' "$log" | tr -cs '0-9.' ' ')$result"
	done
}

if [[ $mode == prepare ]]; then
	mkdir -p "$cache" && go build -o "$cache/bench" . || exit 1
	for set in "${!sizes[@]}"; do
		(timeout "${PREPARE_TIMEOUT:-0}" bash -c "$(declare -p cache checkout sizes); $(declare -f run_orders); run_orders $set --away empty --repeats 0" >"$cache/$set.log" 2>&1 &&
			touch "$cache/$set.done"
			echo "$set: status $? after $SECONDS s: $(tail -1 "$cache/$set.log" | cut -c1-150)") &
	done
	wait
	exit
fi

# A set that is not prepared is left out.
select_prepared() { for configuration; do [[ ! -e $cache/${configuration%%/*}.done ]] || echo "$configuration"; done; }
lane() { run_lane "$1" "$2" $(select_prepared "${@:3}") & }
{
	lane 16,17 0,1,2,3 fleet/empty/20 fleet/5m/20 depot/12h/5
	lane 18,19 4,5,6,7 fleet/empty/100 fleet/1h/100 fleet/5m/100
	lane 20,21 8,9,10,11 fleet/1h/5 fleet/5m/5
	lane 22,23 0,1,2,3 fleet/1h/20/slow fleet/5m/20/slow
	lane 24,25 4,5,6,7 fleet/1h/20 fleet/1h/20/cuts depot/12h/5/slow
	lane 26,27 8,9,10,11 tenth/12h/20 depot/empty/5
	lane 28,29,30,31 12,13,14,15 tenth/12h/20/six tenth/12h/20/cuts tenth/empty/20
	wait
} | sort
echo "Columns: s, MB, snapshots, duplicates; the tablet's CPU s, peak MiB and written MB; the relay's CPU s"
