package granary.cli;

import static granary.cli.BankMessage.paying;
import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.BankMessage.Payment;
import granary.cli.GatewayCaller.Reply;
import granary.cli.terminal.ExitCode;
import granary.runtime.disk.Folders;
import granary.testkit.Slow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Three gateways and a folder of one member are sent the same and overlapping bank files, while gateways are killed and
 * get back old caches or none, ids are cancelled, and the debtor's IBAN moves. The payee's statement is the truth.
 */
@Slow(seconds = 90)
class BankFileReplicasIT extends ReplicasFixture {
    private static final String IBAN = "DE89370400440532013000";
    private static final int CALLS_BEFORE_A_KILL = 6;
    private static final Duration PAUSE = Duration.ofMillis(100);
    private static final int SENDERS_PER_GATEWAY = 2;
    private static final int FILE_SIZE = 60;

    private final List<Semaphore> callsBegun = List.of(new Semaphore(0), new Semaphore(0), new Semaphore(0));
    private final List<BankFile> files = Collections.synchronizedList(new ArrayList<>());
    private final Map<BankFile, List<String>> answers = new ConcurrentHashMap<>();
    private final Set<String> cancelled = ConcurrentHashMap.newKeySet();
    private final Set<String> toldPaid = ConcurrentHashMap.newKeySet();
    private final AtomicInteger unanswered = new AtomicInteger();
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
    void everyPayerGivesOneAnswerAndEachPaymentIsPaidOnce() throws IOException {
        payee = 900;
        debtor = fundedAccount();
        long successor = fundedAccount();
        giveIban(member.dir(), debtor);
        for (GatewayReplica replica : replicas) {
            giveIban(replica.dir(), debtor);
        }

        round(1, debtor);
        // The folders now disagree on the IBAN, and a new file that gave the number would be another debtor's.
        ibanIsMoving = true;
        round(2, successor);

        checkAgainstTheStatement();
    }

    /** Each gateway is killed once, and comes back with the IBAN on that account. Then each is sent every file. */
    private void round(int round, long holder) throws IOException {
        var faulty = new AtomicBoolean(true);
        var senders = new ArrayList<CompletableFuture<Void>>();
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int sender = 0; sender <= replicas.size() * SENDERS_PER_GATEWAY; sender++) {
                var random = new Random(round * 100L + sender);
                int replica = sender % replicas.size();
                Runnable step = sender == 0 ? () -> payByCommand(pick(random)) : () -> act(replica, random);
                senders.add(CompletableFuture.runAsync(
                        () -> {
                            while (faulty.get()) {
                                step.run();
                            }
                        },
                        threads));
            }
            try {
                for (int replica = 0; replica < replicas.size(); replica++) {
                    killInFlight(replica);
                    giveIban(replicas.get(replica).dir(), holder);
                    restartWithoutItsCache(replicas.get(replica), (round + replica) % 2 == 0);
                }
                awaitABalanceOtherThan(FUNDS, holder);
            } finally {
                faulty.set(false);
            }
            senders.forEach(CompletableFuture::join);
        }
        replicas.parallelStream().forEach(replica -> {
            for (BankFile file : List.copyOf(files)) {
                Reply reply = replica.caller().payFile("?wait=120", xml(file)).join();
                assertThat(reply.status()).as(reply.text()).isEqualTo(200);
                note(file, reply.text());
            }
        });
    }

    private void killInFlight(int replica) {
        callsBegun.get(replica).drainPermits();
        callsBegun.get(replica).acquireUninterruptibly(CALLS_BEFORE_A_KILL);
        LockSupport.parkNanos(PAUSE.toNanos());
        replicas.get(replica).kill();
    }

    /** It gets no cache, or the one that the gateway which was killed before it had then. */
    private void restartWithoutItsCache(GatewayReplica replica, boolean getsAnOldOne) throws IOException {
        Path last = member.dir().resolve("last-cache");
        Path given = member.dir().resolve("given-cache");
        Folders.delete(given);
        if (getsAnOldOne && Files.exists(last)) {
            Files.move(last, given);
        }
        Folders.delete(last);
        GatewayReplica.copy(replica.cache(), last);
        replica.restartWith(given, replica.cache());
    }

    private void act(int replica, Random random) {
        if (call(replica, caller -> caller.get("/ready")).isEmpty()) {
            LockSupport.parkNanos(PAUSE.toNanos());
            return;
        }
        BankFile file = pick(random);
        String id = file.ids().get(random.nextInt(FILE_SIZE));
        int choice = random.nextInt(20);
        callsBegun.get(replica).release();
        if (choice == 0) {
            var _ = call(replica, caller -> caller.delete("/v1/payment-files/" + file.messageId()));
        } else if (choice <= 2 && !ibanIsMoving) {
            call(replica, caller -> caller.delete("/v1/accounts/" + debtor + "/end-to-end-ids/" + id))
                    .filter(reply -> reply.status() == 200 || reply.status() == 409)
                    .ifPresent(reply -> (reply.status() == 200 ? cancelled : toldPaid).add(id));
        } else {
            call(replica, caller -> caller.payFile("?wait=20", xml(file)).join())
                    .filter(reply -> reply.status() == 200)
                    .ifPresentOrElse(reply -> note(file, reply.text()), unanswered::incrementAndGet);
        }
    }

    /** Returns nothing if the gateway is down, or is killed before it has answered. */
    private Optional<Reply> call(int replica, Function<GatewayCaller, Reply> request) {
        try {
            return Optional.of(request.apply(replica(replica)));
        } catch (CompletionException e) {
            if (e.getCause() instanceof IOException) {
                return Optional.empty();
            }
            throw e;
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
            Files.writeString(member.dir().resolve("file.xml"), xml(file));
            Terminal.Ended ended = member.run("pay ~/file.xml --report ~/report.xml");
            assertThat(ended.exitCode()).as(ended.err()).isIn(ExitCode.DONE, ExitCode.REFUSED);
            note(file, Files.readString(member.dir().resolve("report.xml")));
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
        BankMessage statement = BankMessage.of(replica(0)
                .getWithToken("/v1/accounts/" + payee + "/statement?format=camt.053")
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
        // The statement names the successor by the IBAN that it has by now.
        assertThat(statement.all("//DbtrAcct/Id/Othr/Id | //DbtrAcct/Id/IBAN"))
                .containsOnly(Long.toString(debtor), IBAN);
        assertThat(unanswered).hasPositiveValue();
    }

    private String xml(BankFile file) {
        String xml = paying(
                        file.messageId(),
                        debtor,
                        file.ids().stream()
                                .map(id -> new Payment(id, payee, "1"))
                                .toList())
                .replace("USD", "XXX");
        return file.byIban() ? xml.replace("<Othr><Id>" + debtor + "</Id></Othr>", "<IBAN>" + IBAN + "</IBAN>") : xml;
    }

    private static void giveIban(Path dir, long holder) throws IOException {
        Files.writeString(dir.resolve("ibans.csv"), "iban,account\n" + IBAN + "," + holder + "\n");
    }
}
