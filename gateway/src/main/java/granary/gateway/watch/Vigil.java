package granary.gateway.watch;

import granary.client.NodeQueries;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.verify.Verifier;
import granary.runtime.ClientRuntime;
import granary.runtime.Operator;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One stretch of watching: the links, and the rounds of questions that go over them. */
public final class Vigil {
    private static final Logger LOG = LoggerFactory.getLogger(Vigil.class);
    private static final Duration SECOND = Duration.ofSeconds(1);

    /** So that a very fast ledger cannot make us check seals without pause. */
    private static final Duration BETWEEN_SEALS = Duration.ofMillis(20);

    private final ExecutorService rounds = Executors.newVirtualThreadPerTaskExecutor();
    private final long beganNanos = System.nanoTime();
    private final Genesis genesis;
    private final Convictions convictions;
    private final Operator operator;
    private final RecentChain chain = new RecentChain();
    private final RollCall roll;
    private final BlockSource blocks;
    private final BatchSource batches;
    private final Inspector inspector;

    private interface Round {
        void run() throws InterruptedException;
    }

    Vigil(ClientRuntime runtime, Verifier verifier, Signer clientKey, Convictions convictions, Runnable eachSecond) {
        this.convictions = convictions;
        genesis = verifier.genesis();
        operator = Operator.connect(runtime, genesis, clientKey);
        roll = new RollCall(genesis, operator, chain);
        blocks = new BlockSource(
                runtime, verifier, clientKey, new Rota(genesis.ordering().nodes(), roll));
        batches = new BatchSource(runtime, verifier, clientKey);
        var queries = new NodeQueries(operator, verifier);
        inspector = new Inspector(queries, chain, blocks, batches);

        repeat(RollCall.PERIOD, roll::call);
        var sampler = new Sampler(verifier, batches, chain);
        repeat(SECOND, new ChainFeed(queries, roll, blocks, chain, sampler)::advance);
        repeat(Duration.ZERO, sampler::sampleNext);
        SealFeed.pair(queries, roll, chain).forEach(feed -> repeat(BETWEEN_SEALS, feed::advance));
        for (Layer layer : Layer.values()) {
            repeat(SECOND, new EvidenceSearch(genesis.committee(layer), operator, roll, convictions)::askNext);
        }
        repeat(SECOND, eachSecond::run);
    }

    /** Waits, when the vigil is new, until the nodes and a first seal have come or have had time to. */
    public List<LayerHealth> layers() throws InterruptedException {
        roll.awaitFirst();
        chain.awaitSeal(beganNanos + RollCall.PATIENCE.toNanos());
        return Stream.of(Layer.values())
                .map(layer -> LayerHealth.of(genesis.committee(layer), roll.words(), convictions.all()))
                .toList();
    }

    public RecentChain chain() {
        return chain;
    }

    public Inspector inspector() {
        return inspector;
    }

    void close() {
        rounds.shutdownNow();
        operator.close();
        blocks.close();
        batches.close();
    }

    private void repeat(Duration pause, Round round) {
        rounds.execute(() -> {
            try {
                while (true) {
                    round.run();
                    Thread.sleep(pause);
                }
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            } catch (RuntimeException e) {
                LOG.error(
                        "the console has stopped a part of its watching. Keep this log for a report, and restart the gateway",
                        e);
            }
        });
    }
}
