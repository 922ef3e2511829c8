package granary.testbed.scenario.statement;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.ClientMachine;
import granary.client.answer.Answer;
import granary.execution.ExecutionTuning;
import granary.execution.index.IndexMode;
import granary.protocol.genesis.Timing;
import granary.protocol.message.ClientMessage;
import granary.protocol.statement.FeedPage;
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
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every node is honest and idle. A member asks for sixteen full pages at once, as a gateway does when it starts. */
class PagesOnASlowLinkTest {
    private static final int PAGES_AT_ONCE = 16;
    private static final int EMPTY_FEEDS = 30;
    private static final long CHECK_MILLIS = 5000;
    private static final long READ_TIMEOUT_MILLIS = 30_000;

    private final WorkMeter meter = new WorkMeter(Costs.SIGNING_SHARED, 1);
    private final TestGenesis keys =
            new TestGenesis(NetworkSize.SMALL, Timing.STANDARD, Collections.nCopies(90, 1_000_000_000L), 45, meter);
    private final SimWorld world = new SimWorld(1, keys, Hardware.links(40, 1000), meter);

    @ParameterizedTest
    @ValueSource(ints = {10, 2})
    void readsAreAnsweredAfterAGatewaysFirstLookAtTheFeeds(int megabits) {
        SimClient<ClientMachine> client = clientWithAFullPage(megabits);
        askForPages(client, CHECK_MILLIS);

        var readings = new ArrayList<Optional<?>>();
        for (int second = 0; second < 45; second++) {
            world.runFor(1000);
            client.run(() -> client.machine().account(1, READ_TIMEOUT_MILLIS, readings::add));
        }
        world.runFor(READ_TIMEOUT_MILLIS + 1000);

        assertThat(readings).hasSize(45);
        assertThat(readings.stream().filter(Optional::isEmpty).count())
                .as("reads behind pages that were given up")
                .isZero();
    }

    /** One copy of a page from each of four indexers takes 8 s. */
    @Test
    void aFeedThatWasEmptyAWhileAgoIsNotTakenToBeShort() {
        SimClient<ClientMachine> client = startedClient();
        client.run(() -> client.machine().feed(0, 0, 0, CHECK_MILLIS, _ -> {}));
        world.runFor(1000);
        askForPages(withAFullPage(client, 2), CHECK_MILLIS);
        world.runFor(3000);

        var readings = new ArrayList<Optional<?>>();
        client.run(() -> client.machine().account(1, READ_TIMEOUT_MILLIS, readings::add));
        world.runFor(10_000);

        assertThat(readings).as("a read behind the pages").singleElement().matches(Optional::isPresent);
    }

    /** One page from each of four indexers in each round trip would take 24 s. */
    @Test
    void feedsThatAreStillEmptyAfterAPauseDoNotQueue() {
        SimClient<ClientMachine> client = startedClient();
        askForEmptyFeeds(client);
        world.runFor(5000);
        world.links().delay(envelope -> envelope.carries(ClientMessage.Feed.class) ? 3000 : 0);

        List<Optional<FeedPage>> pages = askForEmptyFeeds(client);
        world.runFor(7000);

        assertThat(pages).hasSize(EMPTY_FEEDS).allMatch(Optional::isPresent);
    }

    /** At 4 Mbit/s one copy of each page takes 17 s in all. */
    @ParameterizedTest
    @ValueSource(ints = {10, 4})
    void aRecoveringJournalKeepsGettingItsPages(int megabits) {
        SimClient<ClientMachine> client = clientWithAFullPage(megabits);
        for (int round = 0; round < 3; round++) {
            List<Optional<FeedPage>> pages = askForPages(client, READ_TIMEOUT_MILLIS);
            world.runFor(READ_TIMEOUT_MILLIS + 1000);

            assertThat(pages.stream().filter(Optional::isPresent).count())
                    .as("pages that the link had time for")
                    .isEqualTo(PAGES_AT_ONCE);
        }
    }

    private static List<Optional<FeedPage>> askForPages(SimClient<ClientMachine> client, long timeoutMillis) {
        var pages = new ArrayList<Optional<FeedPage>>();
        for (int page = 0; page < PAGES_AT_ONCE; page++) {
            client.run(() -> client.machine().feed(0, 0, 0, timeoutMillis, pages::add));
        }
        return pages;
    }

    private static List<Optional<FeedPage>> askForEmptyFeeds(SimClient<ClientMachine> client) {
        var pages = new ArrayList<Optional<FeedPage>>();
        IntStream.range(0, EMPTY_FEEDS)
                .forEach(member ->
                        client.run(() -> client.machine().feed(member, 0, 0, READ_TIMEOUT_MILLIS, pages::add)));
        return pages;
    }

    private SimClient<ClientMachine> clientWithAFullPage(int megabits) {
        return withAFullPage(startedClient(), megabits);
    }

    private SimClient<ClientMachine> startedClient() {
        ExecutionTuning tuning = ExecutionTuning.STANDARD.with(IndexMode.KEEP);
        keys.genesis()
                .nodes()
                .forEach(node -> world.create(node, Simulation.honestProgram(keys, node.layer(), tuning)));
        world.nodes().forEach(SimNode::start);
        SimClient<ClientMachine> client =
                world.startClient(0, host -> new ClientMachine(keys.verifier(), 0, keys.memberSigner(0), host));
        world.runFor(8000);
        return client;
    }

    private SimClient<ClientMachine> withAFullPage(SimClient<ClientMachine> client, int megabits) {
        var answers = new ArrayList<Answer>();
        for (int entry = 0; entry < FeedPage.FULL; entry++) {
            Transaction transfer = keys.transfer(TransactionId.at(world.wallMillis(), world.random()), 0, 1, 1);
            client.run(() -> client.machine().submit(transfer, READ_TIMEOUT_MILLIS, answers::add));
        }
        world.runFor(10_000);
        assertThat(answers).hasSize(FeedPage.FULL).allMatch(Answer.Settled.class::isInstance);
        client.host().link().setThrottle(megabits);
        return client;
    }
}
