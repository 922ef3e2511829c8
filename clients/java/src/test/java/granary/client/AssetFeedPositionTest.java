package granary.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.genesis.Epoch;
import granary.protocol.statement.EntryPlace;
import org.junit.jupiter.api.Test;

class AssetFeedPositionTest {
    private static final Epoch NEXT = EpochVectors.knowing("first").epoch();
    private static final long KEPT = NEXT.start().height();

    @Test
    void aReaderGoesOnInANewEpochThatKeptEveryBlockThatItHasPassed() {
        assertThat(afterHandover(new EntryPlace(KEPT + 1, 0)).cursor().height()).isEqualTo(KEPT + 1);
    }

    @Test
    void aReaderStopsOnceItHasPassedAnyOfABlockThatWasGivenUp() {
        assertThatThrownBy(() -> afterHandover(new EntryPlace(KEPT + 1, 1)))
                .hasMessageContaining("ruled out the blocks after height " + KEPT);
    }

    private static AssetFeedPosition afterHandover(EntryPlace reached) {
        var position = new AssetFeedPosition(EntryPlace.FIRST);
        position.reach(new SeenHeight(0, KEPT + 5), NEXT);
        position.moveTo(reached);
        position.reach(new SeenHeight(1, KEPT + 2), NEXT);
        return position;
    }
}
