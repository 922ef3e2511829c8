package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.backoffice.files.FileJournalFolder;
import granary.backoffice.files.FilePayer;
import granary.backoffice.files.Mandate;
import granary.backoffice.iso20022.IbanTable;
import granary.backoffice.iso20022.Pain001;
import granary.backoffice.iso20022.Pain002;
import granary.backoffice.iso20022.PaymentInitiation;
import granary.backoffice.iso20022.StatusReport;
import granary.cli.folder.ClientSession;
import granary.cli.folder.LedgerAccess;
import granary.client.interbank.RouteTable;
import granary.client.journal.NeverPaidFile;
import granary.client.journal.TaggedIds;
import granary.client.trade.TradeException;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.TransactionKey;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.BiFunction;
import java.util.stream.LongStream;

/** Sends bank files with a local network's keys, and a new journal and a table of IBANs in a folder of its own. */
final class FileSender implements AutoCloseable {
    private static final int NAME_BITS = 23;

    private final Path dir;
    private final LedgerAccess ledger;
    private final ClientSession session;
    private final FileJournalFolder journal;

    private static final class KilledBeforeSending implements Mandate {
        @Override
        public void requireDebtor(long account) {}

        @Override
        public void spend(long account, AssetId asset, BigDecimal amount) {}

        @Override
        public void signed(List<TransactionKey> transactions) {}

        @Override
        public void beginSending() {
            throw new CancellationException();
        }
    }

    FileSender(Path networkDir, Path dir) {
        this.dir = dir;
        var neverPaid = new NeverPaidFile(dir);
        assertThat(neverPaid.declare(Instant.now())).isTrue();
        ledger = LedgerAccess.open(networkDir);
        session = new ClientSession(ledger, ledger.defaultMember());
        journal = FileJournalFolder.of(
                dir.resolve("files"),
                neverPaid,
                ledger.genesis(),
                ledger.clientKey(ledger.defaultMember()),
                session.client());
    }

    Path dir() {
        return dir;
    }

    /** Returns the report's statuses, or why there is no report yet. */
    String pay(String file) {
        return answer(FilePayer::pay, file);
    }

    String payAt(Instant time, String file) {
        return answer(FilePayer::pay, file, Clock.fixed(time, ZoneOffset.UTC));
    }

    String check(String file) {
        return answer(FilePayer::check, file);
    }

    void signLongAgoAndSendNothing(String file) {
        Clock behind = Clock.offset(Clock.systemUTC(), Duration.ofMinutes(-1));
        assertThatThrownBy(() -> payer(new KilledBeforeSending(), behind).pay(read(file)))
                .isInstanceOf(CancellationException.class);
    }

    void passForACopy() throws IOException {
        Files.delete(journal.path().resolve("mark-0"));
        Files.delete(journal.path().resolve("mark-1"));
    }

    /** Finds two whose 28-bit tags and 12-bit checks agree. The secret is new in each network, and 32 pairs are expected. */
    List<String> endToEndIdsWithOneFingerprint(String iban, long debtor) {
        TaggedIds ids = journal.recovery().ids();
        long nameMask = (1L << NAME_BITS) - 1;
        long[] tagged = LongStream.rangeClosed(0, nameMask)
                .map(name ->
                        (((ids.fingerprint("name/IBAN/" + iban + "/" + name) >>> 12) & 0xfff_ffff) << NAME_BITS) | name)
                .sorted()
                .toArray();
        String payment = "payment/" + debtor + "/";
        for (int place = 1; place < tagged.length; place++) {
            long first = tagged[place - 1] & nameMask;
            long second = tagged[place] & nameMask;
            if (tagged[place - 1] >>> NAME_BITS == tagged[place] >>> NAME_BITS
                    && ((ids.fingerprint(payment + first) ^ ids.fingerprint(payment + second)) & 0xfff) == 0) {
                return List.of(Long.toString(first), Long.toString(second));
            }
        }
        throw new AssertionError("no two fingerprints agree");
    }

    @Override
    public void close() {
        session.close();
        ledger.close();
    }

    private String answer(BiFunction<FilePayer, PaymentInitiation, StatusReport> request, String file) {
        return answer(request, file, Clock.systemUTC());
    }

    private String answer(BiFunction<FilePayer, PaymentInitiation, StatusReport> request, String file, Clock clock) {
        try {
            StatusReport report = request.apply(payer(Mandate.UNLIMITED, clock), read(file));
            return BankMessage.of(Pain002.write(report, System.currentTimeMillis()))
                    .statuses();
        } catch (TradeException obstacle) {
            return obstacle.toString();
        }
    }

    private FilePayer payer(Mandate mandate, Clock clock) {
        return new FilePayer(
                ledger.genesis(),
                session.client(),
                ledger.wallet(),
                IbanTable.read(dir.resolve("ibans.csv")),
                new RouteTable(List.of()),
                journal,
                mandate,
                clock,
                () -> GatewayFixture.TIMEOUT);
    }

    private static PaymentInitiation read(String file) {
        return Pain001.read(file.getBytes(StandardCharsets.UTF_8));
    }
}
