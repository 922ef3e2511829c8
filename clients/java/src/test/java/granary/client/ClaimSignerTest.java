package granary.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.client.sign.ClaimSigner;
import granary.client.sign.SigningMode;
import granary.client.sign.SigningQueue;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Signer;
import granary.protocol.keys.Claim;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.KeyLog;
import granary.protocol.keys.PaymentKey;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.verify.Verdict;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClaimSignerTest {
    private static final Signer FARMER = SampleGenesis.signer("farmer");
    private static final Signer MEMBER = SampleGenesis.signer("client");

    /** Holds the signing back until a test has queued all that it means to. */
    private final CompletableFuture<Void> gate = new CompletableFuture<>();

    private final SigningQueue accounts = new SigningQueue(SampleGenesis.GENESIS, SigningMode.EACH, 0, Runnable::run);

    @Test
    void claimsThatComeTogetherShareOneSignatureForEach128() {
        var claims = new ClaimSigner(SampleGenesis.GENESIS, MEMBER, gate::thenRunAsync);

        sign(claims, 130);

        assertThat(claims.signaturesMade()).isEqualTo(2);
    }

    @Test
    void filledTreesGiveEveryTransactionTheSameSize() {
        var claims = ClaimSigner.withTreesOf(8, SampleGenesis.GENESIS, MEMBER, gate::thenRunAsync);

        assertThat(sign(claims, 17).stream()
                        .map(signed -> signed.bytes().length())
                        .distinct())
                .hasSize(1);
        assertThat(claims.signaturesMade()).isEqualTo(3);
    }

    @Test
    void aTransactionWithoutAClaimFailsOnlyItsOwnCaller() {
        var claims = new ClaimSigner(SampleGenesis.GENESIS, MEMBER, gate::thenRunAsync);
        Transaction plain = accounts.sign(SampleGenesis.transfer(1, List.of(FARMER)), FARMER)
                .join();

        assertThatThrownBy(() -> claims.sign(plain)).isInstanceOf(IllegalArgumentException.class);
        assertThat(sign(claims, 2)).hasSize(2);
    }

    /** B2049. */
    @Test
    void aTransactionWithNoRoomForASharedSignatureGetsItsOwn() {
        var claims = new ClaimSigner(SampleGenesis.GENESIS, MEMBER, gate::thenRunAsync);
        TransactionBody small = keyed(1000).body();
        var keys = new Keyring(
                1,
                IntStream.range(0, 8)
                        .mapToObj(index -> SampleGenesis.signer("key " + index).publicKey())
                        .toList());
        BiFunction<Integer, Integer, Transaction> padded = (rekeys, memoBytes) -> Transaction.signAlone(
                SampleGenesis.GENESIS,
                new TransactionBody(
                        small.networkTag(),
                        small.id(),
                        small.origin(),
                        small.signers(),
                        Collections.nCopies(rekeys, new Operation.Rekey(0, keys)),
                        "",
                        Bytes.wrap(new byte[memoBytes]),
                        small.claim()),
                FARMER);
        int room = Transaction.MAX_BYTES - padded.apply(27, 0).bytes().length();

        CompletableFuture<Transaction> large = claims.sign(padded.apply(27, room));

        assertThat(sign(claims, 7)).hasSize(7);
        assertThat(SampleGenesis.VERIFIER
                        .batches()
                        .transactions(List.of(large.join().bytes())))
                .allMatch(Verdict::holds);
    }

    private List<Transaction> sign(ClaimSigner claims, int count) {
        List<CompletableFuture<Transaction>> futures = IntStream.range(0, count)
                .mapToObj(this::keyed)
                .map(claims::sign)
                .toList();
        gate.complete(null);
        List<Transaction> signed = futures.stream().map(CompletableFuture::join).toList();
        assertThat(SampleGenesis.VERIFIER
                        .batches()
                        .transactions(signed.stream().map(Transaction::bytes).toList()))
                .allMatch(Verdict::holds);
        assertThat(signed).allSatisfy(made -> {
            Transaction parsed = Transaction.parse(made.bytes());
            assertThat(made.key()).isEqualTo(parsed.key());
            assertThat(made.body()).isEqualTo(parsed.body());
            assertThat(made.authorisations()).isEqualTo(parsed.authorisations());
            assertThat(made.claimAuthorisation()).isEqualTo(parsed.claimAuthorisation());
        });
        return signed;
    }

    private Transaction keyed(int number) {
        var claim = new Claim(
                0,
                KeyLog.REQUESTS,
                MEMBER.publicKey(),
                0,
                List.of(new PaymentKey(1, number)),
                new Fingerprint(2, number),
                Bytes.EMPTY);
        return accounts.sign(SampleGenesis.transfer(number, List.of(FARMER)).withClaim(claim), FARMER)
                .join();
    }
}
