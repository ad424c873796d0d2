# shellcheck shell=bash
# Reads the metrics of running brokers.

# Usage: sum_metric PATTERN HTTP_ADDRESS...
# Prints the sum of the samples whose name and labels match the extended regular expression PATTERN. A broker that is down adds 0.
sum_metric() {
  local address
  for address in "${@:2}"; do
    curl --silent --max-time 5 "http://$address/metrics" || true
  done | awk -v pattern="^$1" '$0 ~ pattern { sum += $NF } END { printf "%.0f\n", sum }'
}

# Prints the value of the arithmetic expression $1 with $2 decimal places.
calculate_value() {
  awk "BEGIN { printf \"%.${2:-0}f\", $1 }"
}
