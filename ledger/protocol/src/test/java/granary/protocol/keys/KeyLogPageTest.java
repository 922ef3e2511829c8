package granary.protocol.keys;

import static granary.protocol.KeySamples.use;
import static granary.protocol.KeySamples.uses;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.crypto.MerkleFrontier;
import granary.protocol.crypto.MerkleTree;
import granary.protocol.keys.log.KeyLogPage;
import granary.protocol.keys.log.PackedUses;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KeyLogPageTest {
    private static final long SIZE = 3 * 4096 + 77;
    private static final MerkleFrontier LOG = frontier(SIZE);

    @Test
    void everyTruePageHolds() {
        for (long from : List.of(0L, 1L, 4095L, 4096L, 9000L, 3 * 4096L, SIZE - 1, SIZE)) {
            assertThat(page(from, KeyLogPage.endOf(from, SIZE)).isPageOf(LOG, from))
                    .as("from %d", from)
                    .isTrue();
        }
    }

    /** Each of these is a valid range proof, but a reader that took it would miss a key, or could be kept crawling. */
    @Test
    void aPageMayNotStartElsewhereOrEndElsewhere() {
        assertThat(page(4091, 4096).isPageOf(LOG, 4090)).isFalse();
        assertThat(page(4090, 4095).isPageOf(LOG, 4090)).isFalse();
        assertThat(page(4090, 4097).isPageOf(LOG, 4090)).isFalse();
        assertThat(page(SIZE - 1, SIZE - 1).isPageOf(LOG, SIZE - 1)).isFalse();
        assertThat(page(SIZE + 1, SIZE + 1).isPageOf(LOG, SIZE + 1)).isFalse();
    }

    @Test
    void noEntryCanBeForgedMovedOrProvenWithOtherHashes() {
        KeyLogPage page = page(4094, 4096);
        List<Hash> later = page.later();

        assertThat(List.of(
                        new KeyLogPage(page.before(), PackedUses.of(List.of(use(4094), use(7))), later),
                        new KeyLogPage(page.before(), PackedUses.of(List.of(use(4095), use(4094))), later),
                        new KeyLogPage(page.before(), page.uses(), later.reversed()),
                        new KeyLogPage(page.before(), page.uses(), later.subList(1, later.size())),
                        new KeyLogPage(
                                new MerkleFrontier(4094, page.before().peaks().reversed()), page.uses(), later)))
                .noneMatch(forged -> forged.isPageOf(LOG, 4094));
    }

    @Test
    void entriesThatAreCutShortAreMalformed() {
        byte[] whole = uses(0, 2).bytes().array();

        assertThatThrownBy(() -> new PackedUses(Bytes.wrap(Arrays.copyOf(whole, whole.length - 1))))
                .isInstanceOf(MalformedException.class);
        assertThatThrownBy(() -> new PackedUses(Bytes.wrap(new byte[1000]))).isInstanceOf(MalformedException.class);
    }

    private static KeyLogPage page(long from, long end) {
        List<Hash> later = MerkleFrontier.cover(end, SIZE).stream()
                .map(subtree -> new MerkleTree(LongStream.range(subtree.end() - (1L << subtree.level()), subtree.end())
                                .mapToObj(index -> HashDomain.LEAF.hash(use(index)))
                                .toList())
                        .root())
                .toList();
        return new KeyLogPage(frontier(from), uses(from, end), later);
    }

    private static MerkleFrontier frontier(long size) {
        return uses(0, size).appendTo(MerkleFrontier.EMPTY);
    }
}
