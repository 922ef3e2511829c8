package granary.execution.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.crypto.Domain;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerkleTree;
import granary.protocol.state.AccountRange;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.ProvenAccounts;
import granary.protocol.transaction.Transaction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The flat trees and the frontier must give the very roots and paths that the plain {@link MerkleTree} gives. */
class ProofsTest {
    private final RandomGenerator random = new SplittableRandom(1);

    @Test
    void frontierProvesEveryRecordUnderEveryLaterRoot() {
        var subtrees = new HashMap<Frontier.Subtree, Hash>();
        var leaves = new ArrayList<Hash>();
        Frontier frontier = Frontier.EMPTY;
        for (int size = 1; size <= 70; size++) {
            var record = new BlockRecord(size, Hash.ZERO, size, 0, Hash.ZERO);
            Frontier.Grown grown = frontier.append(record);
            frontier = grown.frontier();
            leaves.add(record.leaf());
            for (int level = 0; level < grown.completed().size(); level++) {
                subtrees.put(
                        new Frontier.Subtree(level, size), grown.completed().get(level));
            }

            var plain = new MerkleTree(leaves);
            assertThat(frontier.root()).isEqualTo(plain.root());
            assertThat(Frontier.peaksOf(size).stream().map(subtrees::get)).isEqualTo(frontier.peaks());
            for (int height = 1; height <= size; height++) {
                assertThat(frontier.path(height, subtrees::get)).isEqualTo(plain.path(height - 1));
            }
        }
    }

    @Test
    void flatTreeHasThePlainShapeAtEverySize() {
        for (int size = 0; size <= 40; size++) {
            var values = new byte[size];
            random.nextBytes(values);
            var flat = new FlatTree(size);
            IntStream.range(0, size).forEach(leaf -> flat.setLeaf(leaf, values, leaf, 1));
            flat.rehashAll();
            int[] changed =
                    IntStream.range(0, size).filter(_ -> random.nextInt(4) == 0).toArray();
            for (int leaf : changed) {
                values[leaf]++;
                flat.setLeaf(leaf, values, leaf, 1);
            }
            flat.rehashAbove(changed);

            var plain = new MerkleTree(IntStream.range(0, size)
                    .mapToObj(leaf -> Domain.LEAF.hash(values, leaf, 1))
                    .toList());
            assertThat(flat.root()).isEqualTo(plain.root());
            IntStream.range(0, size)
                    .forEach(leaf -> assertThat(flat.path(0, leaf)).isEqualTo(plain.path(leaf)));
        }
    }

    @Test
    void pageWindsBackToWhatWasProvenAtEachEarlierHeight() {
        int count = 2 * Accounts.PAGE_SIZE + 5;
        var fixture = new Fixture(Collections.nCopies(count, 1000L));
        Ledger ledger = fixture.open(1);
        var undos = new ArrayDeque<Undo>();
        var proofs = new ArrayDeque<ProvenAccounts>();
        for (int block = 0; block < 12; block++) {
            long timeMillis = ledger.head().timeMillis() + 1;
            List<Transaction> transfers = Stream.generate(() -> fixture.transfer(
                            fixture.idAt(timeMillis),
                            random.nextInt(count),
                            Accounts.PAGE_SIZE + random.nextInt(-2, 2),
                            1))
                    .limit(block % 3 * 40)
                    .toList();
            proofs.push(ledger.accounts().prove(new AccountRange(AccountRange.MAX_LEVEL, 1)));
            undos.push(ledger.apply(Fixture.after(ledger.head().header(), timeMillis), transfers)
                    .undo());
        }

        PageCopy page = ledger.accounts().copyOfPage(1);

        while (!undos.isEmpty()) {
            page.undo(undos.pop());
            assertThat(page.prove()).isEqualTo(proofs.pop());
        }
    }
}
