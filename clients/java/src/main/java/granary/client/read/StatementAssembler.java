package granary.client.read;

import granary.client.answer.StatementAnswer;
import granary.client.answer.StatementSize;
import granary.client.peer.DecodedSize;
import granary.client.peer.ResponseVerifier;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ClientMessage;
import granary.protocol.port.Clock;
import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.state.Entry;
import granary.protocol.statement.AccountStatement;
import granary.protocol.statement.EntryChainPage;
import granary.protocol.statement.EntryChainQuery;
import granary.protocol.statement.EntryProof;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verdict;
import granary.protocol.verify.Verifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Fetches and verifies an account's statement. The account and its asset are read from any executor, which fixes the
 * head of the account's hash chain of entries. The chain is then fetched from indexers, backwards, and each page is
 * checked against the one after it.
 */
public final class StatementAssembler {
    /**
     * How long a statement waits for ledger time to pass the end of its period. A period that ends about now is worth
     * waiting for: even an idle ledger makes a block every second.
     */
    private static final long MAX_WAIT_FOR_END_MILLIS = 3000;

    /** How often the account is read again meanwhile. */
    private static final long REREAD_MILLIS = 200;

    private final Verifier verifier;
    private final Clock clock;
    private final ResponseVerifier responseVerifier;
    private final IndexerClient indexers;
    private final RecordReader lookups;

    public StatementAssembler(
            Verifier verifier,
            Clock clock,
            ResponseVerifier responseVerifier,
            IndexerClient indexers,
            RecordReader lookups) {
        this.verifier = verifier;
        this.clock = clock;
        this.responseVerifier = responseVerifier;
        this.indexers = indexers;
        this.lookups = lookups;
    }

    public void fetch(
            long account,
            long fromMillis,
            long toMillis,
            StatementSize size,
            long timeoutMillis,
            Consumer<StatementAnswer> answer) {
        new Fetch(account, fromMillis, toMillis, size, timeoutMillis, answer).readAccount();
    }

    /** The parts of a statement other than its chain of entries. */
    private record Frame(RecordProof account, RecordProof asset, EntryChainQuery end) {
        AccountStatement around(long fromMillis, EntryChainPage chain) {
            return new AccountStatement(fromMillis, end.toMillis(), account, asset, chain);
        }
    }

    private final class Fetch {
        private final long number;
        private final long fromMillis;
        private final long toMillis;
        private final long deadlineMillis;
        private final long waitUntilMillis;
        private final Consumer<StatementAnswer> answer;
        private final StatementSize size;
        private final List<Entry> newestFirst = new ArrayList<>();
        private Optional<EntryProof> later = Optional.empty();

        Fetch(
                long number,
                long fromMillis,
                long toMillis,
                StatementSize size,
                long timeoutMillis,
                Consumer<StatementAnswer> answer) {
            this.number = number;
            this.fromMillis = fromMillis;
            this.toMillis = toMillis;
            this.answer = answer;
            this.size = size;
            deadlineMillis = clock.steadyMillis() + timeoutMillis;
            boolean hasEnded = toMillis <= clock.wallMillis() + REREAD_MILLIS;
            waitUntilMillis =
                    clock.steadyMillis() + (hasEnded ? Math.min(MAX_WAIT_FOR_END_MILLIS, timeoutMillis / 2) : 0);
        }

        void readAccount() {
            lookups.account(number, millisLeft(), then(reading -> {
                RecordProof proof = reading.proof();
                if (proof.account().isEmpty()) {
                    answer.accept(new StatementAnswer.NoSuchAccount(proof));
                } else if (proof.seal().timeMillis() < toMillis - 1 && clock.steadyMillis() < waitUntilMillis) {
                    clock.after(REREAD_MILLIS, this::readAccount);
                } else {
                    readAsset(proof, proof.account().orElseThrow());
                }
            }));
        }

        private void readAsset(RecordProof proof, Account account) {
            long endMillis = Math.clamp(toMillis, 0, proof.seal().timeMillis() + 1);
            var end = EntryChainQuery.endOf(account, Math.clamp(fromMillis, 0, endMillis), endMillis);

            lookups.record(
                    new RecordKey.OfAsset(account.asset()),
                    Asset.class,
                    millisLeft(),
                    then(asset -> begin(new Frame(proof, asset.proof(), end))));
        }

        private void begin(Frame frame) {
            if (frame.end.head().equals(Hash.ZERO)) {
                answer.accept(new StatementAnswer.Proven(frame.around(frame.end.fromMillis(), EntryChainPage.EMPTY)));
            } else {
                readPage(frame, frame.end);
            }
        }

        private void readPage(Frame frame, EntryChainQuery query) {
            indexers.ask(new Older(query, frame.account.seal().height()), millisLeft(), then(page -> {
                later = later.or(page::later);
                newestFirst.addAll(page.entries().reversed());
                long startMillis = Math.max(frame.end.fromMillis(), startOfPage());
                int inPeriod = newestFirst.size();
                while (inPeriod > 0 && newestFirst.get(inPeriod - 1).timeMillis() < startMillis) {
                    inPeriod--;
                }
                Optional<EntryChainQuery> older = query.after(page);
                if (inPeriod > size.maxEntries()) {
                    answer.accept(new StatementAnswer.TooLong());
                } else if (older.isPresent() && inPeriod == newestFirst.size()) {
                    readPage(frame, older.get());
                } else {
                    List<Entry> chain = newestFirst.subList(0, Math.min(inPeriod + 1, newestFirst.size()));
                    answer.accept(new StatementAnswer.Proven(
                            frame.around(startMillis, new EntryChainPage(chain.reversed(), later))));
                }
            }));
        }

        /** Returns the earliest time from which the entries fit in a page. A period cannot split a block, so the newest always counts whole. */
        private long startOfPage() {
            if (newestFirst.size() <= size.pageEntries()) {
                return 0;
            }
            long afterSurplusMillis = newestFirst.get(size.pageEntries()).timeMillis() + 1;
            return Math.min(afterSurplusMillis, newestFirst.getFirst().timeMillis());
        }

        private <T> Consumer<Optional<T>> then(Consumer<T> next) {
            return found -> found.ifPresentOrElse(next, () -> answer.accept(new StatementAnswer.Unanswered()));
        }

        private long millisLeft() {
            return Math.max(0, deadlineMillis - clock.steadyMillis());
        }
    }

    private final class Older implements PageQuery<EntryChainPage> {
        private final EntryChainQuery query;
        private final long floorHeight;

        Older(EntryChainQuery query, long floorHeight) {
            this.query = query;
            this.floorHeight = floorHeight;
        }

        @Override
        public ClientMessage.IndexRequest request(long number) {
            return new ClientMessage.ChainRequest(number, query, floorHeight);
        }

        @Override
        public void check(
                NodeId indexer,
                ClientMessage.IndexReply reply,
                BooleanSupplier wanted,
                Consumer<Verdict<EntryChainPage>> verdict) {
            if (reply instanceof ClientMessage.Chain(var _, EntryChainPage page)
                    && page.entries().size() <= EntryChainPage.FULL) {
                responseVerifier.run(
                        indexer,
                        DecodedSize.of(page),
                        wanted,
                        () -> verifier.statements().page(query, page),
                        verdict);
            } else {
                verdict.accept(new Rejected<>(Fault.FALSE_ENTRIES));
            }
        }
    }
}
