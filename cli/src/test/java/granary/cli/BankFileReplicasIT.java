package granary.cli;

import static granary.cli.BankMessage.paying;
import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.BankMessage.Payment;
import granary.cli.GatewayCaller.Reply;
import granary.cli.terminal.ExitCode;
import granary.protocol.crypto.Ed25519;
import granary.runtime.KeyFile;
import granary.testkit.Slow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Three gateways and a folder of one member are sent the same and overlapping bank files, while gateways are killed and
 * get back old caches or none, ids are cancelled, and the debtor's IBAN moves. The payee's statement is the truth.
 */
@Slow(seconds = 90)
class BankFileReplicasIT extends GatewayFixture {
    private static final String USD = "USD@40";
    private static final String IBAN = "DE89370400440532013000";
    private static final int MEMBER = 7;
    private static final int KILLS_PER_ROUND = 3;
    private static final int SENDERS_PER_GATEWAY = 2;
    private static final int FILE_SIZE = 60;

    private final List<FileReplica> replicas = new ArrayList<>();
    private final List<BankFile> files = Collections.synchronizedList(new ArrayList<>());
    private final Map<BankFile, List<String>> answers = new ConcurrentHashMap<>();
    private final Set<String> cancelled = ConcurrentHashMap.newKeySet();
    private final Set<String> toldPaid = ConcurrentHashMap.newKeySet();
    private final AtomicInteger unanswered = new AtomicInteger();
    private Terminal clerk;
    private long debtor;
    private long payee;
    private volatile boolean ibanIsMoving;

    /** It pays the ids from {@code first} on. */
    private record BankFile(String messageId, int first, boolean byIban) {
        List<String> ids() {
            return IntStream.range(first, first + FILE_SIZE)
                    .mapToObj(id -> "E" + id)
                    .toList();
        }
    }

    @Test
    void everyPayerGivesOneAnswerAndEachPaymentIsPaidOnce(@TempDir Path home) throws Exception {
        issue(USD, 2, 40, "1.00");
        payee = open(USD, 4);
        clerk = Terminal.ofMember(home.resolve("clerk"), network, MEMBER);
        Path accountsKey = clerk.dir().resolve("accounts.key");
        debtor = funded(accountsKey);
        long successor = funded(accountsKey);
        try {
            for (int replica = 0; replica < 3; replica++) {
                Path dir = Terminal.ofMember(home.resolve("gateway-" + replica), network, MEMBER)
                        .dir();
                Files.copy(accountsKey, dir.resolve("accounts.key"), StandardCopyOption.REPLACE_EXISTING);
                replicas.add(new FileReplica(dir));
            }
            giveIban(clerk.dir(), debtor);
            for (FileReplica replica : replicas) {
                giveIban(replica.dir(), debtor);
            }

            round(1, debtor);
            // The folders now disagree on the IBAN for a while, and a new file that gave the number would be another
            // debtor's.
            ibanIsMoving = true;
            round(2, successor);
            giveIban(clerk.dir(), successor);

            checkAgainstTheStatement();
        } finally {
            replicas.forEach(FileReplica::close);
        }
    }

    /** Each gateway is killed once, and comes back with the IBAN on that account. Then every file is brought to its end. */
    private void round(long seed, long holder) throws IOException {
        var faulty = new AtomicBoolean(true);
        var senders = new ArrayList<CompletableFuture<Void>>();
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int sender = 0; sender <= replicas.size() * SENDERS_PER_GATEWAY; sender++) {
                var random = new Random(seed * 100 + sender);
                Optional<FileReplica> replica =
                        Optional.of(replicas.get(sender % replicas.size())).filter(_ -> !senders.isEmpty());
                senders.add(CompletableFuture.runAsync(
                        () -> {
                            while (faulty.get()) {
                                replica.ifPresentOrElse(one -> act(one, random), () -> payByCommand(pick(random)));
                            }
                        },
                        threads));
            }
            try {
                for (int kill = 0; kill < KILLS_PER_ROUND; kill++) {
                    FileReplica victim = replicas.get(kill);
                    victim.awaitARequestInFlight();
                    victim.kill();
                    victim.harmCache((int) seed + kill);
                    giveIban(victim.dir(), holder);
                    victim.start();
                }
            } finally {
                faulty.set(false);
            }
            senders.forEach(CompletableFuture::join);
        }
        replicas.parallelStream().forEach(replica -> {
            for (BankFile file : List.copyOf(files)) {
                Reply reply = replica.call(
                                caller -> caller.payFile("?wait=120", xml(file)).join())
                        .orElseThrow();
                assertThat(reply.status()).as(reply.text()).isEqualTo(200);
                note(file, reply.text());
            }
        });
    }

    private void act(FileReplica replica, Random random) {
        BankFile file = pick(random);
        String id = file.ids().get(random.nextInt(FILE_SIZE));
        int choice = random.nextInt(20);
        if (choice == 0) {
            var _ = replica.call(caller -> caller.delete("/v1/payment-files/" + file.messageId()));
        } else if (choice <= 2 && !ibanIsMoving) {
            replica.call(caller -> caller.delete("/v1/accounts/" + debtor + "/end-to-end-ids/" + id))
                    .filter(reply -> reply.status() == 200 || reply.status() == 409)
                    .ifPresent(reply -> (reply.status() == 200 ? cancelled : toldPaid).add(id));
        } else {
            replica.call(caller -> caller.payFile("?wait=20", xml(file)).join())
                    .filter(reply -> reply.status() == 200)
                    .ifPresentOrElse(reply -> note(file, reply.text()), unanswered::incrementAndGet);
        }
    }

    /** Most picks are among the latest files, so that they race. A new one overlaps others, and may take one's MsgId. */
    private BankFile pick(Random random) {
        synchronized (files) {
            int count = files.size();
            if (count > 0 && random.nextInt(3) > 0) {
                return files.get(count - 1 - random.nextInt(random.nextInt(4) == 0 ? count : Math.min(count, 3)));
            }
            String messageId =
                    count > 0 && random.nextInt(5) == 0 ? files.getLast().messageId() : "M" + count;
            int first = random.nextInt(4) == 0 ? random.nextInt(count * FILE_SIZE / 2 + 1) : count * FILE_SIZE / 2;
            files.add(new BankFile(messageId, first, ibanIsMoving || random.nextBoolean()));
            return files.getLast();
        }
    }

    private void payByCommand(BankFile file) {
        try {
            Files.writeString(clerk.dir().resolve("file.xml"), xml(file));
            Terminal.Ended ended = clerk.run("pay ~/file.xml --report ~/report.xml");
            assertThat(ended.exitCode()).as(ended.err()).isIn(ExitCode.DONE, ExitCode.REFUSED);
            note(file, Files.readString(clerk.dir().resolve("report.xml")));
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }

    /** An answer is the file's status and reason, and then each payment's status, reason and transaction. */
    private void note(BankFile file, String report) {
        BankMessage message = BankMessage.of(report);
        List<String> answer = message.all("//OrgnlGrpInfAndSts | //TxInfAndSts").stream()
                .map(text -> text.strip().replaceAll("\\s+", " "))
                .toList();
        assertThat(answers.computeIfAbsent(file, _ -> answer)).isEqualTo(answer);
    }

    private void checkAgainstTheStatement() {
        BankMessage statement = BankMessage.of(gateway.get("/v1/accounts/" + payee + "/statement?format=camt.053")
                .text());
        List<String> paid = statement.all("//Refs/EndToEndId");
        List<String> transactions = statement.all("//Refs/AcctSvcrRef");
        assertThat(paid).doesNotHaveDuplicates().containsAll(toldPaid);
        assertThat(paid).noneMatch(cancelled::contains);

        var settledBy = new HashMap<String, String>();
        var accepted = new ArrayList<String>();
        answers.forEach((file, answer) -> {
            if (answer.size() == 1) {
                assertThat(answer.getFirst()).containsAnyOf("DU01", "DS02");
                return;
            }
            accepted.add(file.messageId());
            for (String payment : answer.subList(1, answer.size())) {
                List<String> words = List.of(payment.split(" "));
                String id = words.getFirst();
                if (words.get(1).equals("ACSC")) {
                    assertThat(settledBy.put(id, words.getLast())).isNull();
                } else if (!words.get(2).equals("DS02")) {
                    assertThat(words.get(2)).isIn("AM05", "DU04");
                    assertThat(words.getLast().replace("-", "")).isEqualTo(transactions.get(paid.indexOf(id)));
                }
            }
        });
        assertThat(accepted).doesNotHaveDuplicates();
        assertThat(settledBy.keySet()).containsExactlyInAnyOrderElementsOf(paid);
        assertThat(paid.stream().map(settledBy::get)).containsExactlyElementsOf(transactions);

        assertThat(answers.keySet()).containsAll(files);
        assertThat(Set.copyOf(statement.all("//DbtrAcct/Id/Othr/Id"))).hasSize(2);
        assertThat(unanswered).hasPositiveValue();
    }

    private String xml(BankFile file) {
        String xml = paying(
                file.messageId(),
                debtor,
                file.ids().stream().map(id -> new Payment(id, payee, "0.01")).toList());
        return file.byIban() ? xml.replace("<Othr><Id>" + debtor + "</Id></Othr>", "<IBAN>" + IBAN + "</IBAN>") : xml;
    }

    private long funded(Path accountsKey) {
        long number =
                gateway.get("/v1/members/" + MEMBER).ok().get("next_account").longValue();
        gateway.operate(
                        "{'type': 'open-account', 'account': %d, 'asset': '%s', 'keys': ['%s']}"
                                .formatted(
                                        number,
                                        USD,
                                        Ed25519.SCHEME
                                                .signer(KeyFile.read(accountsKey))
                                                .publicKey()),
                        "{'type': 'issue', 'asset': '%s', 'to': %d, 'amount': '100000'}".formatted(USD, number))
                .ok();
        return number;
    }

    private static void giveIban(Path dir, long holder) throws IOException {
        Files.writeString(dir.resolve("ibans.csv"), "iban,account\n" + IBAN + "," + holder);
    }
}
