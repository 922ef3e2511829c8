package granary.testbed.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.ledger.Ledger;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Reservations;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.MerklePath;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.GenesisFile;
import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.register.Catalogue;
import granary.protocol.register.DailyCounters;
import granary.protocol.register.Hold;
import granary.protocol.register.KeyLogHead;
import granary.protocol.register.MemberBook;
import granary.protocol.register.OpeningAccounts;
import granary.protocol.register.ReturnedPayment;
import granary.protocol.register.TicketUse;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Authorisation;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The rules of the ledger, and the names that people type for assets and holds. The seeds are the published vectors. */
final class Trades {
    /** Tests run in their module's folder, and the script in the project's. */
    private static final Path VECTORS = Path.of(Files.isDirectory(Path.of("docs")) ? "." : "../..", "docs", "vectors");

    private static final Genesis GENESIS = GenesisFile.read(VECTORS.resolve("genesis-3.json"));
    private static final OpeningAccounts OPENING = new OpeningAccounts(
            Bytes.wrap(vectors("layouts.csv", "opening-accounts,").getFirst()));
    private static final Authorisation UNSIGNED =
            new Authorisation(Signature.of(new byte[Signature.BYTES]), 0, 1, MerklePath.EMPTY);

    /** An input is bodies back to back. The ledger leaves signatures to its caller, so whoever they name has signed. */
    static final Target RULES = new Target(Trades::story, Trades::run, 2000);

    static final Target NAMES = Target.decoder(
            () -> Stream.of("UNIT@0", "HRW-2.2026@41", "5.01a3185c-5000-7000-8000-000000000001.2")
                    .map(name -> name.getBytes(StandardCharsets.UTF_8))
                    .toList(),
            MalformedException.class,
            input -> parse(new String(input, StandardCharsets.UTF_8)));

    private Trades() {}

    /** One of every layout of the register, its proofs, feeds and statements. */
    static Stream<byte[]> layouts() {
        return Stream.of("trade-3.csv", "statements.csv").flatMap(file -> vectors(file, "").stream());
    }

    private static void parse(String text) {
        if (text.contains("@")) {
            assertThat(AssetId.parse(text)).hasToString(text);
        } else {
            HoldId hold = HoldId.parse(text);
            assertThat(HoldId.parse(hold.toString())).isEqualTo(hold);
        }
    }

    private static List<byte[]> story() {
        var bodies = new LayoutWriter();
        vectors("trade-3.csv", "transaction,")
                .forEach(
                        bytes -> bodies.put(Transaction.parse(Bytes.wrap(bytes)).body()));
        return List.of(bodies.toArray());
    }

    private static void run(byte[] input) {
        Ledger ledger = Ledger.open(GENESIS, OPENING, 1);
        for (Transaction transaction : transactionsIn(input)) {
            runBlock(ledger, 1000, List.of(transaction));
        }
        runBlock(ledger, Duration.ofDays(1).toMillis(), List.of());
    }

    private static List<Transaction> transactionsIn(byte[] input) {
        var transactions = new ArrayList<Transaction>();
        var in = new LayoutReader(input);
        try {
            while (in.remaining() > 0) {
                TransactionBody body = TransactionBody.read(in);
                transactions.add(
                        Transaction.of(body, Collections.nCopies(body.signers().size(), UNSIGNED)));
            }
            return transactions;
        } catch (MalformedException e) {
            return transactions;
        }
    }

    /** No operation may throw, and each asset must add up to what was issued. */
    private static void runBlock(Ledger ledger, long afterMillis, List<Transaction> transactions) {
        BlockHeader parent = ledger.head().header();
        ledger.apply(
                Block.after(
                                parent,
                                parent.view() + 1,
                                parent.timeMillis() + afterMillis,
                                AvailabilityCertificate.EMPTY,
                                Reservations.FULL)
                        .header(),
                transactions);

        var surplus = new TreeMap<AssetId, BigInteger>();
        ledger.register().records().forEach(record -> {
            switch (record) {
                case Account account ->
                    surplus.merge(
                            account.asset(), BigInteger.valueOf(account.balance() + account.held()), BigInteger::add);
                case Asset asset -> surplus.merge(asset.id(), asset.issued().negate(), BigInteger::add);
                case Hold _,
                        MemberBook _,
                        Catalogue _,
                        DailyCounters _,
                        KeyLogHead _,
                        TicketUse _,
                        ReturnedPayment _ -> {}
            }
        });
        assertThat(surplus.values()).containsOnly(BigInteger.ZERO);
    }

    private static List<byte[]> vectors(String file, String prefix) {
        try {
            return Files.readAllLines(VECTORS.resolve(file)).stream()
                    .skip(1)
                    .filter(line -> line.startsWith(prefix))
                    .map(line -> HexFormat.of().parseHex(line.substring(line.lastIndexOf(',') + 1)))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
