package granary.localnet;

import static granary.protocol.genesis.NodeId.execution;
import static granary.protocol.genesis.NodeId.ordering;
import static granary.protocol.genesis.NodeId.storage;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class StaggeredStartTest {
    private final StaggeredStart turns =
            new StaggeredStart(List.of(ordering(0), storage(0), storage(1), storage(2), execution(0), execution(1)));

    @Test
    void threeCatchUpAtOnceAndOnlyOneIsAnExecutor() {
        assertThat(turns.next(0)).containsExactly(execution(0), ordering(0), storage(0));
        assertThat(turns.next(1000)).isEmpty();

        turns.onCaughtUp(storage(0));
        assertThat(turns.next(2000)).containsExactly(storage(1));
        turns.onCaughtUp(execution(0));
        assertThat(turns.next(3000)).containsExactly(execution(1));
        assertThat(turns.hasStartedAll()).isFalse();
    }

    @Test
    void nodesThatNeverCatchUpDoNotKeepTheOthersFromStarting() {
        assertThat(turns.next(0)).hasSize(3);

        assertThat(turns.next(60_000)).containsExactly(execution(1), storage(1), storage(2));
        assertThat(turns.hasStartedAll()).isTrue();
    }
}
