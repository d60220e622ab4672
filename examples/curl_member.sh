#!/usr/bin/env bash
# One round of a member that has no Python: upload an update, wait, download the model and verify it.
# Needs curl and the usual shell tools.
#
#   curl_member.sh MEMBER.toml UPDATE.safetensors MODEL.safetensors
set -euo pipefail

if [ $# -ne 3 ]; then
    echo "Usage: $0 MEMBER.toml UPDATE.safetensors MODEL.safetensors" >&2
    exit 2
fi
update_path=$2 model_path=$3
config=$(tr -s '\r' '\n' <"$1")
work_directory=$(mktemp -d)
trap 'rm -r "$work_directory"' EXIT
response_path=$work_directory/response

read_setting() { sed -n "s/^[^a-z#]*$1 *= *\"\([^\"]*\)\".*/\1/p" <<<"$config"; }
read_field() { grep -o "\"$1\":\"\?[0-9a-z_-]*" "$response_path" | sed -n '1s/.*[":]//p'; }

federation=$(read_setting federation)
endpoints=$(grep -o 'https://[^"/]*' <<<"$config")
sed -n '/BEGIN CERTIFICATE/,/END CERTIFICATE/p' <<<"$config" >"$work_directory/ca.pem"
if [ "$(read_setting tls_ca)" = system ]; then
    cat "${SSL_CERT_FILE:-/etc/ssl/certs/ca-certificates.crt}" >>"$work_directory/ca.pem"
fi
# Other users can read a command line, so the token goes into a private file.
echo "Authorization: Bearer $(read_setting token)" >"$work_directory/headers"

# send_request PATH [CURL_OPTION...] writes the response body to $response_path. Every route is idempotent,
# so the request moves to the next node unless it succeeds or is refused with a 4xx status other than 429.
send_request() {
    local path=$1 status
    shift
    for _ in $(seq 30); do
        for endpoint in $endpoints; do
            status=$(curl --silent --show-error --connect-timeout 3 --speed-time 45 --speed-limit 1 \
                --cacert "$work_directory/ca.pem" --header "@$work_directory/headers" \
                --output "$response_path" --write-out '%{http_code}' \
                "$@" "$endpoint/v1/federations/$federation/$path") || continue
            case $status in
                2??) return 0 ;;
                429) ;;
                4??) cat "$response_path" >&2 && echo >&2 && return 1 ;;
            esac
        done
        sleep 2
    done
    echo "No node completed the request for $path." >&2
    return 1
}

[ -r "$update_path" ] || { echo "Cannot read $update_path." >&2 && exit 1; }
# All attempts share one id, so that a delayed one cannot undo a rejection of the update.
send_request request-id
if ! send_request updates --request POST --upload-file "$update_path" --globoff \
    --header "Fedmerge-Request-Id: $(read_field request_id)"; then
    if [ "$(read_field code)" = repeated_merge ]; then
        echo "This round repeats an undone merge, and this script cannot add the noise that it needs." >&2
        echo "Skip the round, or run on any machine with Python: fedmerge upload --config $1 $update_path" >&2
    fi
    exit 1
fi
upload_id=$(read_field upload_id)
echo "Upload $upload_id counts in round $(read_field round)."

state=accepted
while [ "$state" = accepted ]; do
    send_request "uploads/$upload_id?wait=30"
    state=$(read_field state)
done
if [ "$state" != published ]; then
    echo "The upload was rejected: $(cat "$response_path")" >&2
    exit 1
fi
version=$(read_field version)

send_request "versions/$version/manifest"
model_digest=$(read_field model_digest)
send_request "versions/$version/model" --dump-header "$work_directory/response-headers"
sha256sum --check --quiet <<<"$model_digest  $response_path"
mv -- "$response_path" "$model_path"
echo "Version $version is in $model_path."
if grep -qi '^Fedmerge-Version-Status: *withdrawn' "$work_directory/response-headers"; then
    echo "Version $version is withdrawn. Do not deploy it or train from it." >&2
fi
