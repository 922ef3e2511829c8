package granary.execution.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.ledger.history.HistoryFrontier;
import granary.execution.ledger.register.BlockUndo;
import granary.execution.ledger.register.PageCopy;
import granary.execution.ledger.register.RegisterChange;
import granary.protocol.chain.BlockHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerkleTree;
import granary.protocol.port.Parallel;
import granary.protocol.register.LeafRange;
import granary.protocol.register.ProvenRecords;
import granary.protocol.state.BlockRecord;
import granary.protocol.transaction.Transaction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The flat trees and the frontier must give the very roots and paths that the plain {@link MerkleTree} gives. */
class ProofsTest {
    private final RandomGenerator random = new SplittableRandom(1);

    @Test
    void frontierProvesEveryRecordUnderEveryLaterRoot() {
        var subtrees = new HashMap<HistoryFrontier.Subtree, Hash>();
        var leaves = new ArrayList<Hash>();
        HistoryFrontier frontier = HistoryFrontier.EMPTY;
        for (int size = 1; size <= 70; size++) {
            var record = new BlockRecord(size, Hash.ZERO, size, 0, Hash.ZERO, 0, Hash.ZERO);
            HistoryFrontier.Grown grown = frontier.append(record);
            frontier = grown.frontier();
            leaves.add(record.leaf());
            for (int level = 0; level < grown.completed().size(); level++) {
                subtrees.put(
                        new HistoryFrontier.Subtree(level, size),
                        grown.completed().get(level));
            }

            var plain = new MerkleTree(leaves);
            assertThat(frontier.root()).isEqualTo(plain.root());
            assertThat(HistoryFrontier.peaksOf(size).stream().map(subtrees::get))
                    .isEqualTo(frontier.peaks());
            for (int height = 1; height <= size; height++) {
                assertThat(frontier.path(height, subtrees::get)).isEqualTo(plain.path(height - 1));
            }
        }
    }

    @Test
    void accountsAreProvenAsTheyWereBeforeTheLatestBlocksEvenWhileAnotherRuns() {
        int count = LeafRange.PAGE_SIZE + 37;
        var fixture = new Fixture(Collections.nCopies(count, 1000L));
        Ledger ledger = fixture.open(1);
        List<LeafRange> ranges = Stream.of(0, 1, 5, LeafRange.MAX_LEVEL)
                .flatMap(level -> Stream.of(0, 700, count - 1).map(number -> new LeafRange(level, number >> level)))
                .toList();
        var blocks = new ArrayList<ExecutedBlock>();
        var proofs = new ArrayList<List<ProvenRecords>>();
        for (int block = 0; block < 6; block++) {
            proofs.add(ranges.stream().map(ledger.register()::prove).toList());
            BlockHeader next =
                    Fixture.after(ledger.head().header(), ledger.head().timeMillis() + 1);
            List<Transaction> transfers = Stream.generate(() -> fixture.transfer(
                            fixture.idAt(next.timeMillis()), random.nextInt(count), random.nextInt(count), 1))
                    .limit(block % 3 * 1000)
                    .toList();
            BlockExecution run = ledger.begin(next, List.of(PackedTransactions.of(transfers)));
            run.run(Parallel.SERIAL);

            for (int earlier = 0; earlier <= block; earlier++) {
                List<RegisterChange> since = blocks.subList(earlier, block).stream()
                        .map(ExecutedBlock::change)
                        .toList();
                assertThat(ranges.stream().map(range -> ledger.register().proveBefore(since, range)))
                        .isEqualTo(proofs.get(earlier));
            }
            blocks.add(ledger.finish(run, Parallel.SERIAL));
        }
    }

    @Test
    void pageWindsBackToWhatWasProvenAtEachEarlierHeight() {
        int count = 2 * LeafRange.PAGE_SIZE + 5;
        var fixture = new Fixture(Collections.nCopies(count, 1000L));
        Ledger ledger = fixture.open(1);
        var undos = new ArrayDeque<BlockUndo>();
        var proofs = new ArrayDeque<ProvenRecords>();
        for (int block = 0; block < 12; block++) {
            long timeMillis = ledger.head().timeMillis() + 1;
            List<Transaction> transfers = Stream.generate(() -> fixture.transfer(
                            fixture.idAt(timeMillis),
                            random.nextInt(count),
                            LeafRange.PAGE_SIZE + random.nextInt(-2, 2),
                            1))
                    .limit(block % 3 * 40)
                    .toList();
            proofs.push(ledger.register().prove(new LeafRange(LeafRange.MAX_LEVEL, 1)));
            undos.push(ledger.apply(Fixture.after(ledger.head().header(), timeMillis), transfers)
                    .undo());
        }

        PageCopy page = ledger.register().copyOfPage(LeafRange.page(1));

        while (!undos.isEmpty()) {
            page.undo(undos.pop());
            assertThat(page.prove()).isEqualTo(proofs.pop());
        }
    }
}
