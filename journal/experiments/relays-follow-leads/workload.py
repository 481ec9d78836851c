"""Writes a workload with one fault every 12 seconds: `workload.py calm|storm KIND-WHO...`."""
import sys

mode, *faults = sys.argv[1:]
end = 12 * len(faults) + 4
mix = "mix = { post = 560, react = 340, edit = 65, retract = 35 }"
print(f'''name = "relay-failover"
seed = 1
duration_s = {end}
settle_s = 40
scale = {{ copies = 1, readers = 1, history = 1, group_servers = 6 }}
[population]
group_servers = 6
replicas = 3
zones = 3
shards = 12
groups = 30
channels = 3
members = 1500
personal_servers = 700
largest_group = 400
size_skew = 1.0
server_skew = 0.7
offline_share = 0.0
offline_mean_s = 60
private = true
homes = "connected"
[machines]
server_cores = 1
relays = 2
relay_cores = 1
[[traffic]]
name = "live"
during_s = [0, {end}]
rate = [200, 200]
{mix}
[[readers]]
name = "audience"
count = 20''')
for n, fault in enumerate(faults):
    at, (kind, who) = 6 + 12 * n, fault.split("-")
    print(f'[[fault]]\nat_s = {at}\nfor_s = 5\nkind = "{kind}"\nwho = "{who}"')
    for metric in "verdict_ms", "visible_ms":
        print(f'[[check]]\nmetric = "{metric}"\nof = "live"\np = 100\nduring_s = [{at - 1}, {at + 4}]\nmax = 30000')
    if mode == "storm":
        print(f'[[storm]]\nname = "s{n}"\nservers = [{100 + 90 * n}, {189 + 90 * n}]\nleave_s = 0\nreturn_s = [{at - 2}, {at - 1}]\nqueue = [100, 250, 500]\nconflict_share = 0.02\ncatch_up = true\n{mix}')
