package granary.client;

import static granary.client.EpochVectors.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.statement.FeedPage;
import java.util.List;
import java.util.function.LongFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** B2541. Each sample epoch has another first entry. A reader starts before that entry, or just after it. */
class FeedPositionTest {
    private static final FeedPage OLD =
            FeedPage.read(row("feed", "epoch-0-present").in());
    private static final FeedPage NEW =
            FeedPage.read(row("feed", "epoch-1-present").in());

    @ParameterizedTest
    @ValueSource(longs = {0, 1})
    void aReaderGoesOnInANewEpochThatKeptItsEntries(long start) {
        assertThat(atTheEnd(start).read(feed(OLD, NEW)).cursor()).isOne();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1})
    void aReaderStopsOnceItsLastEntryIsGoneOrAnotherHasItsNumber(long start) {
        FeedPosition position = atTheEnd(start);

        assertThatThrownBy(() -> position.read(feed(NEW, NEW))).hasMessageContaining("ruled out entry 0");
        assertThatThrownBy(() -> position.read(cursor -> new FeedPage(0, cursor, List.of(), NEW.book())))
                .hasMessageContaining("ruled out entry 0");
    }

    private static FeedPosition atTheEnd(long start) {
        var position = new FeedPosition(start);
        position.pass(position.read(feed(OLD, OLD)).entries());
        return position;
    }

    private static LongFunction<FeedPage> feed(FeedPage entries, FeedPage seal) {
        return cursor -> new FeedPage(0, cursor, cursor == 0 ? entries.blocks() : List.of(), seal.book());
    }
}
