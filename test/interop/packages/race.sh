# race.sh KEY FROM TO signs those jobs with curl, and prints each one's number and end.
# One job in fifty has another message than the other workers give it.
set -euo pipefail
IFS=, read -ra urls <<<"$ONCESIG_URL"
at=0
for ((first = $2; first < $3; first += 50)); do
	batch=$(jq -nc --arg key "$1" --argjson first $first \
		'{requests: [range($first; $first + 50) | {job: "\(.)", $key, message: (if . % 50 == 49 then "steal" else "pay \(.)" end | @base64)}]}')
	until ends=$(curl -sf -m 2 -H "Authorization: Bearer $ONCESIG_TOKEN" -d "$batch" "${urls[at]}/v1/sign/batch" |
		jq -r '.results[] | "\(.job) \(.refusal.code // .signature)"') && ! grep -q ' retry$' <<<"$ends"; do
		at=$(((at + 1) % ${#urls[@]}))
		sleep 0.1
	done
	echo "$ends"
done
