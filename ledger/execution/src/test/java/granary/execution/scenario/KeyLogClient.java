package granary.execution.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.keys.log.KeyUse;
import granary.protocol.keys.log.ProvenUses;
import granary.protocol.message.ClientMessage;
import granary.protocol.register.RecordKey;
import granary.protocol.verify.Verifier;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A client that reads key logs from one executor at a time, and checks every page. */
final class KeyLogClient {
    final ScriptedMachine puppet;

    private final SimWorld world;
    private long lastRequest;

    KeyLogClient(SimWorld world, int member) {
        this.world = world;
        puppet = world.scriptedClient(member);
        world.runFor(200);
    }

    long send(SimNode executor, RecordKey.OfKeyLog log, long from, long floorHeight, int waitMillis) {
        puppet.send(executor.id(), new ClientMessage.KeyLogRequest(++lastRequest, log, from, floorHeight, waitMillis));
        return lastRequest;
    }

    Optional<ClientMessage.IndexReply> replyTo(long request) {
        return puppet.received(ClientMessage.IndexReply.class).stream()
                .filter(reply -> reply.request() == request)
                .findFirst();
    }

    /** The result is empty if the executor declines. */
    Optional<ProvenUses> await(long request, RecordKey.OfKeyLog log, long from) {
        world.runUntil(() -> replyTo(request).isPresent());
        if (!(replyTo(request).orElseThrow() instanceof ClientMessage.KeyUses(var _, var head, var page))) {
            return Optional.empty();
        }
        Verifier verifier = world.keys().verifier();
        var seal = verifier.execution().seal(head.seal()).orThrow();
        return Optional.of(verifier.register()
                .keyUses(seal, log, from, head.proven(), page)
                .orThrow()
                .value());
    }

    Optional<ProvenUses> page(SimNode executor, RecordKey.OfKeyLog log, long from) {
        return await(send(executor, log, from, executor.height(), 0), log, from);
    }

    /** Reads the whole log, as far as the executor had run when each page was asked for. */
    List<KeyUse> all(SimNode executor, RecordKey.OfKeyLog log) {
        var uses = new ArrayList<KeyUse>();
        for (long size = Long.MAX_VALUE; uses.size() < size; ) {
            Optional<ProvenUses> page = page(executor, log, uses.size());
            assertThat(page)
                    .as("%s's page of %s from %d", executor, log, uses.size())
                    .isPresent();
            uses.addAll(page.orElseThrow().uses());
            size = page.orElseThrow().size();
        }
        puppet.forgetReceived();
        return uses;
    }
}
