package granary.gateway.console;

import granary.gateway.http.Json;
import granary.gateway.watch.LayerHealth;
import granary.gateway.watch.NodeHealth;
import granary.gateway.watch.RecentChain;
import granary.gateway.watch.RecentThroughput;
import granary.gateway.watch.ReportedStatus;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Epoch;
import granary.protocol.state.Seal;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Writes the network's health as JSON. What a node reports about itself is unverified, and goes under {@code says}. */
record NetworkJson(Epoch epoch) {
    ObjectNode of(List<LayerHealth> layers, RecentChain chain) {
        RecentThroughput throughput = chain.throughput();
        OptionalLong rate = throughput.resultsPerSecond();
        ObjectNode json = Json.object()
                .put("name", epoch.name())
                .put("network", epoch.network().toString())
                .put("epoch", epoch.number())
                .put("final_height", chain.finalHeight())
                .put("transactions_per_second", rate.isPresent() ? Long.valueOf(rate.getAsLong()) : null);
        json.set("latency", latency(throughput.latestLatenciesMillis()));
        json.set("seal", chain.newestSeal().map(NetworkJson::seal).orElse(null));
        json.putArray("layers").addAll(layers.stream().map(this::layer).toList());
        json.putArray("seconds")
                .addAll(throughput.seconds().stream().map(NetworkJson::second).toList());
        return json;
    }

    private ObjectNode layer(LayerHealth layer) {
        Committee committee = layer.committee();
        ObjectNode json = Json.object()
                .put("layer", committee.layer().toString())
                .put("quorum", committee.liveQuorum())
                .put("has_quorum", layer.hasQuorum())
                .put("faults", committee.faults())
                .put("faults_to_spare", layer.faultsToSpare());
        json.putArray("nodes").addAll(layer.nodes().stream().map(this::node).toList());
        return json;
    }

    private ObjectNode node(NodeHealth node) {
        return Json.object()
                .put("node", node.node().toString())
                .put(
                        "owner",
                        epoch.seat(node.node()).isVacant()
                                ? "nobody (vacant)"
                                : epoch.ownerOf(node.node()).name())
                .put("condition", node.condition().toString())
                .put("charge", node.charge())
                .set("says", reported(node.reported()));
    }

    private static @Nullable ObjectNode reported(@Nullable ReportedStatus reported) {
        return reported == null
                ? null
                : Json.object()
                        .put("state", reported.status().state().toString())
                        .put("height", reported.status().height())
                        .put("detail", reported.status().detail());
    }

    private static ObjectNode seal(RecentChain.Sealed sealed) {
        Seal seal = sealed.seal();
        ObjectNode json = Json.object()
                .put("height", seal.height())
                .put("time", Json.time(seal.timeMillis()))
                .put("age_ms", sealed.age().toMillis())
                .put("state_root", seal.attestation().stateRoot().toString())
                .put("proof", Json.base64(seal));
        json.set("orderers", ChainJson.signers(seal.finalization().voters()));
        return json.set("executors", ChainJson.signers(seal.executors()));
    }

    private static ObjectNode second(RecentThroughput.Second second) {
        return Json.object()
                .put("time", Json.time(second.startMillis()))
                .put("transactions", second.results())
                .set("latency", latency(second.latenciesMillis()));
    }

    private static @Nullable ObjectNode latency(List<Long> millis) {
        List<Long> sorted = millis.stream().sorted().toList();
        return sorted.isEmpty()
                ? null
                : Json.object()
                        .put("sampled", sorted.size())
                        .put("median_ms", sorted.get(sorted.size() / 2))
                        .put("p99_ms", sorted.get(sorted.size() * 99 / 100));
    }
}
