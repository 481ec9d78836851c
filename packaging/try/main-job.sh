# shellcheck shell=bash
# The main job, for the scripts beside this one.

# Runs a command until it succeeds, for about a minute at most.
eventually() {
  for _ in {1..300}; do
    "$@" >/dev/null 2>&1 && return
    sleep 0.2
  done
  echo "never succeeded: $*" >&2
  return 1
}

# Takes a group, a jq condition on its last post, and a member's command.
last_post() {
  "${@:3}" read "$1" general --json | jq -e "(.stale | not) and (.posts[-1] | $2)"
}

# Takes two members' commands. One posts and retracts, and the other sees both.
main_job() {
  local group uri link
  group=$("$1" group create "Saltmarsh Makers" --public --json --wait 60 | jq -er .group)
  "$2" join "$group" --wait 60
  uri=$("$1" post "$group" general hello --json --wait 60 | jq -er .uri)
  eventually last_post "$group" '.text == "hello"' "$2"
  "$1" retract "$uri" --wait 60
  eventually last_post "$group" '.status == "retracted" and .text == null' "$2"
  link=$("$2" web --json | jq -er .link)
  curl -fsS --noproxy '*' "$link" | grep -c '<script' >/dev/null
}
