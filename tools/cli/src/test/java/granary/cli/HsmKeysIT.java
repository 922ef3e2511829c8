package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import granary.cli.SoftHsm.Fault;
import granary.cli.terminal.ExitCode;
import granary.client.keys.PaymentKeys;
import granary.custody.KeyFiles;
import granary.custody.KeyLockedException;
import granary.custody.KeyProtection;
import granary.custody.Pkcs11Uri;
import granary.custody.StoredKey;
import granary.localnet.LocalNetwork;
import granary.localnet.NetworkPlan;
import granary.member.ceremony.PublicFiles;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.SignerUnavailableException;
import granary.protocol.genesis.GenesisFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Keys in SoftHSM, with no network. */
@Timeout(120)
class HsmKeysIT {
    private static final byte[] MESSAGE = {1, 2, 3};

    @TempDir
    Path dir;

    private SoftHsm hsm;
    private Terminal terminal;

    @BeforeEach
    void makeToken() throws IOException {
        hsm = new SoftHsm(dir.resolve("hsm"));
        terminal = new Terminal(dir);
    }

    @Test
    void keyIsMadeInTheTokenAndCanNeverLeaveIt() {
        String key = terminal.offline("key new payroll --hsm %s", hsm.uri())
                .done()
                .get("key")
                .asString();

        assertThat(hsm.pkcs11Tool("--list-objects --type privkey"))
                .contains("payroll", "sensitive, always sensitive, never extractable, local");
        assertThat(hsm.pkcs11Tool("--list-objects --type pubkey")).contains(key);
        assertThat(dir.resolve("keys/payroll.key")).content().doesNotContain(SoftHsm.PIN, "PRIVATE");
        assertSigns(KeyFiles.read(dir.resolve("keys/payroll.key")));
        terminal.offline("key new payroll --hsm %s", hsm.uri()).wasBadInput("never overwritten");
        assertThat(hsm.pkcs11Tool("--list-objects --type privkey")).containsOnlyOnce("payroll");
    }

    @Test
    void keyFromAnotherToolIsAttachedUnlessItCanBeExtracted() {
        hsm.pkcs11Tool("--keypairgen --key-type EC:edwards25519 --label sound --id 01");
        hsm.pkcs11Tool("--keypairgen --key-type EC:edwards25519 --label loose --id 02 --extractable");

        terminal.offline("key attach sound %s", hsm.uri(";id=%01")).done();
        terminal.offline("key attach loose %s", hsm.uri(";id=%02")).wasBadInput("can be taken out");

        assertThat(terminal.offline("key check").done().get("keys")).hasSize(1);
    }

    @Test
    void pinOnTheCommandLineIsRefusedAndNotRepeated() {
        Terminal.Ended ended = terminal.offline("key new a --hsm %s&pin-value=%s", hsm.uri(), SoftHsm.PIN);

        ended.wasBadInput("must not hold the PIN");
        assertThat(ended.out() + ended.err()).doesNotContain(SoftHsm.PIN);
    }

    @Test
    void membersWithKeysInAnHsmFoundANetwork() throws IOException {
        List<String> members = List.of("a", "b", "c", "d");
        String init =
                "ceremony init --network n --assets %5$s --accounts %s --member %s --hsm %s --node storage=127.0.0.1:%d1"
                        + " --node ordering=127.0.0.1:%4$d2 --node execution=127.0.0.1:%4$d3";
        Path accounts = Files.writeString(dir.resolve("accounts.csv"), "serial,asset,balance\n0,USD,much\n");
        Path assets = Files.writeString(dir.resolve("assets.csv"), "code,currency,scale,issuer\nUSD,US dollar,2,0\n");
        as("a").offline(init, accounts, "a", hsm.uri(), 700, assets).wasBadInput("accounts.csv");
        assertThat(hsm.pkcs11Tool("--list-objects")).doesNotContain("Key Object");

        Files.writeString(accounts, "serial,asset,balance\n0,USD,1000\n");
        members.forEach(name -> as(name).offline(init, accounts, name, hsm.uri(), 700 + members.indexOf(name), assets)
                .done());
        String hash = terminal.offline("ceremony assemble --out ~/public ~/a/description.json ~/b/description.json"
                        + " ~/c/description.json ~/d/description.json")
                .done()
                .get("hash")
                .asString();
        Path genesis = dir.resolve("public/genesis.json");
        for (String name : members) {
            as(name).offline("ceremony sign %s --hash %s", genesis, hash).done();
            as(name).offline("ceremony gather %s ~/signature.json", genesis).done();
        }

        assertThat(GenesisFile.readAgreed(genesis).network()).hasToString(hash);
        assertThat(List.of(dir.resolve("a/member.key"), dir.resolve("a/accounts.key")))
                .allSatisfy(file -> assertThat(file).content().startsWith("pkcs11:"));
        assertThat(hsm.pkcs11Tool("--list-objects"))
                .as("a gateway knows this token's PIN")
                .doesNotContain("governance", "observer");

        // B3365.
        as("a").offline("ceremony join %s", genesis).done();
        as("a").offline("charter rekey").done();
        assertThat(dir.resolve("a/member.next.key")).content().startsWith("pkcs11:");
    }

    @ParameterizedTest
    @EnumSource(names = "RESTARTED", mode = EnumSource.Mode.EXCLUDE)
    void faultGivesAnErrorToEveryCallerAndThenPasses(Fault fault) throws IOException {
        StoredKey key = newKey();
        hsm.begin(fault);

        assertThat(failuresOfManyCallers(key)).allMatch(SignerUnavailableException.class::isInstance);

        hsm.end(fault);
        assertThat(failuresOfManyCallers(key)).containsOnlyNulls();
    }

    /** B2256. */
    @Test
    void aCallThatNeverReturnsCostsOnlyTime() throws IOException {
        StoredKey key = newKey();
        hsm.stickAtNextSignature();
        hsm.begin(Fault.RESTARTED);
        assertThatThrownBy(key::check).hasMessageContaining("gave no answer");

        hsm.begin(Fault.RESTARTED);

        assertSoonSigns(key);
    }

    private void assertSoonSigns(StoredKey key) {
        Supplier<Duration> timeLeft = PaymentKeys.within(Duration.ofMinutes(1));
        while (catchThrowable(key::check) != null) {
            assertThat(timeLeft.get()).as("the time left to sign again").isPositive();
        }
        assertThat(failuresOfManyCallers(key)).containsOnlyNulls();
    }

    /** A late login may yet be a rejection, and a second start would undo the first. */
    @ParameterizedTest
    @EnumSource
    void aLoginOrAStartIsNotRepeatedWhileItIsUnanswered(SoftHsm.Delay slow) throws IOException {
        StoredKey key = newKey();
        long before = slow == SoftHsm.Delay.SLOW_LOGIN ? hsm.logins() : hsm.starts();
        hsm.begin(slow);
        hsm.begin(Fault.RESTARTED);
        try {
            Supplier<Duration> timeLeft = PaymentKeys.within(Duration.ofSeconds(24));
            while (timeLeft.get().isPositive()) {
                assertThat(catchThrowable(key::check)).isNotNull();
            }

            assertThat(slow == SoftHsm.Delay.SLOW_LOGIN ? hsm.logins() : hsm.starts())
                    .isEqualTo(before + 1);
        } finally {
            hsm.end(slow);
        }
        assertSoonSigns(key);
    }

    @Test
    void restartCostsNoCallerAnError() throws IOException {
        StoredKey key = newKey();
        for (int round = 0; round < 10; round++) {
            hsm.begin(Fault.RESTARTED);

            assertThat(failuresOfManyCallers(key)).containsOnlyNulls();
            assertThat(hsm.has(Fault.RESTARTED)).isFalse();
        }
    }

    @Test
    void wrongPinIsOfferedOnceAndACorrectedOneIsTakenUp() throws IOException {
        newKey();
        Path otherPin = dir.resolve("other-pin");
        Path file = dir.resolve("a.key");
        SoftHsm.writePrivate(otherPin, "not-the-pin");
        SoftHsm.writePrivate(file, Files.readString(file).replace(hsm.pinFile().toString(), otherPin.toString()));
        hsm.begin(Fault.RESTARTED);
        long before = hsm.logins();
        StoredKey key = KeyFiles.read(file);

        assertThat(failuresOfManyCallers(key)).allMatch(KeyLockedException.class::isInstance);
        assertThatThrownBy(key::check).hasMessageContaining("is wrong").hasMessageNotContaining("not-the-pin");
        assertThat(terminal.offline("key check ~/a.key")
                        .json(ExitCode.UNKNOWN)
                        .get("reason")
                        .asString())
                .isEqualTo("signer-unavailable");
        Path respelt = dir.resolve("b.key");
        SoftHsm.writePrivate(respelt, Files.readString(file).replace("pin-source=file:", "pin-source="));
        assertThatThrownBy(KeyFiles.read(respelt)::check).hasMessageContaining("is wrong");
        assertThat(hsm.logins()).isEqualTo(before + 1);

        SoftHsm.writePrivate(otherPin, SoftHsm.PIN);
        assertSigns(key);
    }

    @Test
    void anotherKeyUnderTheSameNameSignsNothing() throws IOException {
        hsm.pkcs11Tool("--keypairgen --key-type EC:edwards25519 --label payroll --id 01");
        StoredKey key = KeyFiles.attach(dir.resolve("a.key"), Pkcs11Uri.parse(hsm.uri(";id=%01")));
        hsm.pkcs11Tool("--delete-object --type privkey --label payroll");
        hsm.pkcs11Tool("--keypairgen --key-type EC:edwards25519 --label payroll --id 01");
        hsm.begin(Fault.RESTARTED);

        assertThatThrownBy(key::check)
                .isInstanceOf(SignerUnavailableException.class)
                .hasMessageContaining("is not one of the key");
    }

    /** B2646. */
    @Test
    void aMembersLabelNeverStandsForItsOldKeyAlone() throws IOException {
        Terminal member;
        try (LocalNetwork network = LocalNetwork.create(
                dir.resolve("network"), new NetworkPlan(NetworkPlan.Size.SMALL, 10, 1, NetworkPlan.Signing.EACH))) {
            member = Terminal.ofMember(dir.resolve("member"), network, 0);
        }
        hsm.pkcs11Tool("--keypairgen --key-type EC:edwards25519 --label member --id 01");

        String next = member.offline("charter rekey --hsm %s", hsm.uri())
                .done()
                .get("key")
                .asString();

        String byLabel = "key attach found " + hsm.uri(";object=member");
        member.offline("%s", byLabel).wasBadInput(next + "  member.next");
        assertThat(dir.resolve("member/keys/found.key")).doesNotExist();
        member.offline("%s --public-key %s", byLabel, next).done();
        StoredKey found = KeyFiles.read(dir.resolve("member/keys/found.key"));
        assertThat(found.publicKey()).hasToString(next);
        assertSigns(found);
    }

    /** B2646. Release 0.4 wrote files that have only a label. The keys have ids of their own, one id, or none. */
    @ParameterizedTest
    @CsvSource({"' --id 01',' --id 02'", "' --id 01',' --id 01'", "'',''"})
    void keysThatShareALabelAreToldApartByTheirPublicHalves(String firstId, String secondId) throws IOException {
        hsm.pkcs11Tool("--keypairgen --key-type EC:edwards25519 --label payroll" + firstId);
        hsm.pkcs11Tool("--keypairgen --key-type EC:edwards25519 --label payroll" + secondId);
        List<String> halves = Pattern.compile("\\p{XDigit}{64}")
                .matcher(terminal.offline("key attach a %s", hsm.uri()).err())
                .results()
                .map(MatchResult::group)
                .toList();

        assertThat(halves).hasSize(2);
        for (String half : halves) {
            Path file = dir.resolve(half + ".key");
            assertSigns(KeyFiles.attach(file, Pkcs11Uri.parse(hsm.uri()), PublicFiles.key(half)));
            String text = Files.readString(file);
            SoftHsm.writePrivate(file, hsm.uri(";object=payroll") + text.substring(text.indexOf('\n')));
            assertSigns(KeyFiles.read(file));
        }
    }

    private Terminal as(String member) {
        return new Terminal(dir.resolve(member));
    }

    private StoredKey newKey() {
        return KeyFiles.create(dir.resolve("a.key"), new KeyProtection.Hsm(Pkcs11Uri.parse(hsm.uri())));
    }

    private static void assertSigns(StoredKey key) {
        assertThat(Ed25519.SCHEME.verify(key.publicKey(), MESSAGE, key.sign(MESSAGE)))
                .isTrue();
    }

    /** There are more callers than sessions. */
    private static List<Throwable> failuresOfManyCallers(StoredKey key) {
        try (var callers = Executors.newVirtualThreadPerTaskExecutor()) {
            return IntStream.range(0, 40)
                    .mapToObj(_ -> CompletableFuture.runAsync(() -> assertSigns(key), callers)
                            .handle((_, failure) -> failure == null ? null : failure.getCause()))
                    .toList()
                    .stream()
                    .map(CompletableFuture::join)
                    .toList();
        }
    }
}
