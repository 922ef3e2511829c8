package granary.testbed.scenario.statement;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.list.ListAnswer;
import granary.protocol.list.ListPage;
import granary.protocol.list.Selection;
import granary.protocol.message.ClientMessage.ListRequest;
import granary.protocol.message.ClientMessage.Listed;
import granary.protocol.transaction.Operation;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.ledger.Simulation;
import granary.testkit.Slow;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** B3270 and B3271. The reader's messages take up to the 4 s that the ledger assumes, and holds are placed in every block. */
@Slow
class FarListsTest {
    private static final long TIMEOUT_MILLIS = 60_000;
    private static final Selection UNCHANGING = new Selection.AccountsOf(2);
    private static final Selection CHANGING = Selection.HoldsOf.onSide(0, "both");

    private final Simulation ledger = Simulation.small(1);
    private final SimWorld world = ledger.world();
    private final ListsClient reader = new ListsClient(ledger);

    FarListsTest() {
        world.allowWaitsOf(TIMEOUT_MILLIS + 1000);
        for (int each = 0; each < 1000; each++) {
            long payer = 1 + each % 40;
            world.after(70L * each, () -> {
                var hold = new Operation.PlaceHold(payer, 0, 1, 0, 0, Operation.PlaceHold.NEVER);
                var _ = ledger.submit(
                        ledger.signed(payer, List.of(world.keys().accountSigner(payer)), hold),
                        Simulation.TIMEOUT_MILLIS);
            });
        }
        world.runFor(1000);
    }

    @Test
    void aNearLiarDoesNotMakeTheReaderDropTheFarAnswers() {
        placeExecutorsAt(0, 0, 3900, 3900);
        answerFalsely(ledger.execution().getFirst());

        assertThat(wholeOf(UNCHANGING).records()).hasSize(10);
    }

    @Test
    void executorsAtDifferentDistancesAgreeOnAChangingList() {
        placeExecutorsAt(2400, 2900, 3400, 3900);

        assertThat(wholeOf(CHANGING).records()).hasSizeBetween(10, 999);
    }

    @Test
    void theyAlsoAgreeBesideANearLiarThatClaimsToLag() {
        placeExecutorsAt(0, 0, 3400, 3900);
        answerFalsely(ledger.execution().getFirst());

        assertThat(wholeOf(CHANGING).records()).hasSizeBetween(10, 999);
    }

    private ListPage wholeOf(Selection selection) {
        return reader.page(selection, selection.start(), ListPage.FULL, TIMEOUT_MILLIS);
    }

    private void placeExecutorsAt(long... oneWayMillis) {
        for (SimNode executor : ledger.execution()) {
            world.links()
                    .delay(sent -> (sent.from().equals(executor) && sent.to().equals(reader.process))
                                    || (sent.to().equals(executor)
                                            && sent.from().equals(reader.process))
                            ? oneWayMillis[executor.id().index()]
                            : 0);
        }
    }

    /** It signs an empty list, and claims to be at height 0. */
    private void answerFalsely(SimNode liar) {
        liar.markFaulty();
        Map<Long, ListRequest> asked = new HashMap<>();
        var nothing = new ListAnswer(List.of(), Optional.empty());
        world.links().rewrite(sent -> {
            if (sent.message() instanceof ListRequest request) {
                asked.put(request.request(), request);
            }
            return sent.from().equals(liar) && sent.message() instanceof Listed honest
                    ? new Listed(
                            honest.request(),
                            0,
                            nothing,
                            world.keys()
                                    .identity(liar.id())
                                    .sign(asked.get(honest.request()).query().claim(nothing)))
                    : sent.message();
        });
    }
}
