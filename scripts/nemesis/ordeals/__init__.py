"""Ordeals are stories that bring their own fault. Each runs once, after the storms and while every node is ready, so nothing else excuses a wait.

The random callers and the stories go on meanwhile.
"""

from . import crowds, gateway, lanes, links, quiet, routes, starts

# The ordeals of one row run one after another, and the rows of a round side by side. The second round strikes the nodes themselves.
ROUNDS = [
    [[gateway.crowded_lookups, gateway.crowded_memory, gateway.hostile_connections], [routes.slow_route, routes.greedy_route_token, crowds.shared_reads],
     [links.dawdling_executors, links.narrow_link, links.deaf_member]],
    [[crowds.overload, lanes.crowded_lane, lanes.partly_suspended_lane, lanes.heavy_frames, links.stranger_at_a_node, links.slow_network]],
]
# These run one after another once every request and story has ended, since they measure waits and bytes.
IN_THE_QUIET = [quiet.small_certificates, quiet.bounded_wait, starts.prompt_start, quiet.unordered_pieces]
