package granary.testbed.scenario.statement;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.ClientMachine;
import granary.client.answer.Answer;
import granary.execution.ExecutionTuning;
import granary.protocol.genesis.Timing;
import granary.protocol.state.RefusalPage;
import granary.protocol.state.RefusalQuery;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimClient;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.cost.Costs;
import granary.testbed.sim.cost.Hardware;
import granary.testbed.sim.cost.WorkMeter;
import granary.testbed.sim.ledger.Simulation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Thirteen executors are honest and idle. A recovering journal reads full pages of refusals, one after another. */
class RefusalsOnASlowLinkTest {
    private static final int EXECUTORS = 13;
    private static final int PAGES = 6;
    private static final long TIMEOUT_MILLIS = 30_000;

    private final WorkMeter meter = new WorkMeter(Costs.SIGNING_SHARED, 1);
    private final TestGenesis keys = new TestGenesis(
            new NetworkSize(4, 4, EXECUTORS), Timing.STANDARD, Collections.nCopies(90, 1_000_000_000L), 45, meter);
    private final SimWorld world = new SimWorld(1, keys, Hardware.links(40, 1000), meter);

    @ParameterizedTest
    @ValueSource(ints = {2, 1})
    void aPageTakesNoLongerThanOneCopyFromEachExecutor(int megabits) {
        SimClient<ClientMachine> client = clientWithAFullPage();
        client.host().link().setThrottle(megabits);
        var query = new RefusalQuery(1, 0, client.machine().floor());

        var took = new ArrayList<Long>();
        var pages = new ArrayList<Optional<RefusalPage>>();
        for (int page = 0; page < PAGES; page++) {
            long askedMillis = world.wallMillis();
            client.run(() -> client.machine().refusals(query, TIMEOUT_MILLIS, pages::add));
            world.runUntil(() -> pages.size() > took.size(), 2 * TIMEOUT_MILLIS);
            took.add(world.wallMillis() - askedMillis);
        }

        assertThat(pages).allMatch(Optional::isPresent);
        RefusalPage page = pages.getFirst().orElseThrow();
        assertThat(page.refusals()).hasSize(RefusalPage.MAX_REFUSALS);
        long copiesMillis = EXECUTORS * page.encode().length * 8L / (megabits * 1000L);
        assertThat(Collections.max(took)).as("the longest wait for a page").isLessThan(copiesMillis * 3 / 2);
    }

    private SimClient<ClientMachine> clientWithAFullPage() {
        keys.genesis()
                .nodes()
                .forEach(node ->
                        world.create(node, Simulation.honestProgram(keys, node.layer(), ExecutionTuning.STANDARD)));
        world.nodes().forEach(SimNode::start);
        SimClient<ClientMachine> client =
                world.startClient(0, host -> new ClientMachine(keys.verifier(), 0, keys.memberSigner(0), host));
        world.runFor(8000);
        var answers = new ArrayList<Answer>();
        for (int refusal = 0; refusal < RefusalPage.MAX_REFUSALS; refusal++) {
            Transaction transfer =
                    keys.transfer(TransactionId.at(world.wallMillis(), world.random()), 0, 1, Long.MAX_VALUE / 2);
            client.run(() -> client.machine().submit(transfer, TIMEOUT_MILLIS, answers::add));
        }
        world.runUntil(() -> answers.size() == RefusalPage.MAX_REFUSALS);
        return client;
    }
}
