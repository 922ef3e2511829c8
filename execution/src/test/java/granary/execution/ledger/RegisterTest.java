package granary.execution.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.Reader;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.crypto.PublicKey;
import granary.protocol.register.Account;
import granary.protocol.register.Branch;
import granary.protocol.register.Filed;
import granary.protocol.register.MemberBook;
import granary.protocol.register.ProvenRecords;
import granary.protocol.register.RecordKey;
import granary.protocol.register.Slot;
import granary.protocol.state.AccountRow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RegisterTest {
    private static final RecordKey MISSING = new RecordKey.OfAccount(-1);

    private final SplittableRandom random = new SplittableRandom(1);

    /** Members choose keys, and two whose slots begin alike hang from a long chain of forks. */
    @Test
    void keysThatWereGroundToLieTogetherAreCountedAtWhatTheyTake() {
        List<MemberBook> sorted = IntStream.range(0, 1 << 16)
                .mapToObj(MemberBook::empty)
                .collect(Collectors.toMap(book -> book.key().slot(), book -> book, (one, _) -> one, TreeMap::new))
                .values()
                .stream()
                .toList();
        var ground = new ArrayList<MemberBook>();
        for (int i = 1; i < sorted.size(); i++) {
            if (sorted.get(i - 1).key().slot().sharedDepth(sorted.get(i).key().slot()) >= 24) {
                ground.addAll(sorted.subList(i - 1, i + 1));
            }
        }
        assertThat(ground).hasSizeGreaterThan(100);

        Register register = Register.EMPTY;
        for (MemberBook book : ground) {
            register = register.with(book);
            assertThat(register.heapBytes()).isEqualTo(register.heapBytesNotIn(Register.EMPTY));
        }
        for (MemberBook book : ground) {
            register = register.without(book.key());
            assertThat(register.heapBytes()).isEqualTo(register.heapBytesNotIn(Register.EMPTY));
        }
    }

    @Test
    void rootDependsOnlyOnWhatIsFiledWhateverCameAndWent() {
        var model = new TreeMap<Slot, Filed>();
        Register register = Register.EMPTY;
        for (int step = 0; step < 3000; step++) {
            Filed record = account(random.nextInt(step < 1500 ? 6 : 200), step);
            if (random.nextBoolean()) {
                model.put(record.key().slot(), record);
                register = register.with(record);
            } else {
                model.remove(record.key().slot());
                register = register.without(record.key());
            }

            assertThat(register.get(record.key()))
                    .isEqualTo(model.get(record.key().slot()));
            assertThat(register.size()).isEqualTo(model.size());
            assertThat(register.root()).isEqualTo(rootOf(model.values()));
        }
        assertThat(register.records()).containsExactlyElementsOf(model.values());
    }

    @Test
    void earlierRegisterStaysAsItWas() {
        Register earlier = accounts(100);
        Hash root = earlier.root();

        Register later = earlier.with(account(7, 1)).without(new RecordKey.OfAccount(8));

        assertThat(later.root()).isNotEqualTo(root);
        assertThat(rootOf(earlier.records().toList())).isEqualTo(root);
        assertThat(earlier.heapBytesNotIn(later)).isBetween(1L, earlier.heapBytes() / 10);
        assertThat(later.heapBytesNotIn(later)).isZero();
    }

    @Test
    void presenceAndAbsenceAreProven() {
        for (int size : new int[] {0, 1, 2, 300}) {
            Register register = accounts(size);
            for (long number = 0; number < 2 * size + 2; number++) {
                var key = new RecordKey.OfAccount(number);
                ProvenRecords proven = register.prove(key);

                assertThat(Branch.of(key).isAnsweredBy(proven, register.root())).isTrue();
                assertThat(proven.find(key).isPresent()).isEqualTo(number < size);
            }
        }
    }

    @Test
    void filedRecordCannotBeShownAbsent() {
        Register register = accounts(300);
        var key = new RecordKey.OfAccount(5);
        ProvenRecords truth = register.prove(key);

        assertThat(List.of(
                        new ProvenRecords(List.of(), truth.path()),
                        register.prove(MISSING),
                        register.prove(new RecordKey.OfAccount(6)),
                        register.without(key).prove(key)))
                .noneMatch(lie -> Branch.of(key).isAnsweredBy(lie, register.root()));
    }

    @Test
    void branchesThatAnswersLeaveOutCoverTheRegisterOnce() {
        Register register = accounts(20_000);
        var found = new ArrayList<Filed>();
        var wanted = new ArrayDeque<>(List.of(Branch.WHOLE));
        int answers = 0;
        for (; !wanted.isEmpty(); answers++) {
            Branch branch = wanted.remove();
            ProvenRecords answer = register.prove(branch);

            assertThat(branch.isAnsweredBy(answer, register.root())).isTrue();
            assertThat(register.provenBytes(branch)).isLessThanOrEqualTo(Branch.MAX_BYTES);
            found.addAll(answer.records());
            wanted.addAll(branch.leftOutOf(answer));
        }

        assertThat(answers).isBetween(4, 32);
        found.sort(Comparator.comparing(record -> record.key().slot()));
        assertThat(found).isEqualTo(register.records().toList());
    }

    @Test
    void crumbOrAnotherBranchIsNoAnswer() {
        Register register = accounts(20_000);
        List<Branch> rest = Branch.WHOLE.leftOutOf(register.prove(Branch.WHOLE));

        assertThat(Branch.WHOLE.isAnsweredBy(register.prove(new RecordKey.OfAccount(1)), register.root()))
                .isFalse();
        assertThat(rest.getFirst().isAnsweredBy(register.prove(rest.get(1)), register.root()))
                .isFalse();
    }

    @Test
    void differencesTurnTheEarlierRegisterIntoTheLater() {
        for (int round = 0; round < 200; round++) {
            Register earlier = accounts(random.nextInt(40));
            Register later = earlier;
            int changes = random.nextInt(20);
            for (int change = 0; change < changes; change++) {
                Filed record = account(random.nextInt(50), change);
                later = random.nextBoolean() ? later.with(record) : later.without(record.key());
            }
            var stored = new TreeMap<Slot, Filed>();
            earlier.forEach(record -> stored.put(record.key().slot(), record));
            var told = new ArrayList<Slot>();

            later.differencesFrom(earlier, new Register.Differences() {
                @Override
                public void filed(Slot slot, Bytes layout) {
                    told.add(slot);
                    stored.put(slot, Reader.decode(layout.array(), Filed::read));
                }

                @Override
                public void removed(Slot slot) {
                    told.add(slot);
                    stored.remove(slot);
                }
            });

            assertThat(later.records()).containsExactlyElementsOf(stored.values());
            assertThat(told).doesNotHaveDuplicates().hasSizeLessThanOrEqualTo(changes);
        }
    }

    /** By the verifier's own reading of the format, which shares nothing with the trie. */
    private static Hash rootOf(Collection<Filed> inOrder) {
        return new ProvenRecords(List.copyOf(inOrder), MerklePath.EMPTY).rootAround(MISSING.slot());
    }

    private static Register accounts(int count) {
        Register register = Register.EMPTY;
        for (int number = 0; number < count; number++) {
            register = register.with(account(number, 0));
        }
        return register;
    }

    private static Filed account(long number, long balance) {
        return Account.of(
                new AccountRow(number, 0, PublicKey.read(new Reader(new byte[PublicKey.BYTES])), balance, Hash.ZERO));
    }
}
