package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.folder.LedgerAccess;
import granary.cli.terminal.ExitCode;
import granary.client.GranaryClient;
import granary.client.interbank.RouteFile;
import granary.client.keys.KeyedPayer;
import granary.client.keys.PaymentSecret;
import granary.custody.KeyFiles;
import granary.files.settings.HostAndPort;
import granary.gateway.Credentials;
import granary.gateway.Gateway;
import granary.gateway.GatewayConfig;
import granary.localnet.LocalNetwork;
import granary.member.charter.AmendmentDraft;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.GenesisFile;
import granary.runtime.ClientRuntime;
import granary.runtime.DirectorySource;
import granary.testkit.Slow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A ledger that 0.2.0 founded admits, rekeys and removes members and observers, on real processes. */
@Slow(seconds = 150)
@Timeout(900)
class MembersIT {
    private static final int LATER = 45;
    private static final long FIRST_ACCOUNT = (1L << 52) + ((long) LATER << 44);
    private static final String PAYMENT = "{'from': " + FIRST_ACCOUNT + ", 'to': 191, 'amount': '5'}";
    private static final String PAID_BY_THE_OLD_RELEASE = "invoice-1";

    @TempDir
    Path dir;

    @Test
    void aLaterMemberWorksAndNoKeyPaysTwiceAcrossARotation() throws Exception {
        try (var ledger = new OldLedger(dir.resolve("old"))) {
            Terminal granary = ledger.granary;
            String url = ledger.up().get("gateway").stringValue();
            Path token = granary.dir().resolve("gateway/token");
            var auditor = new Terminal(dir.resolve("auditor"));
            String auditorsKey = auditor.offline("charter apply %s/genesis.json --observer", granary.dir())
                    .done()
                    .get("key")
                    .stringValue();
            granary.offline("amend --rekey-member 45").wasBadInput("no member", "0 to 44");
            granary.offline("amend --remove 44").wasBadInput("cannot be removed");

            Terminal unaware;
            try (LocalNetwork network = LocalNetwork.open(granary.dir())) {
                unaware = Terminal.ofMember(dir.resolve("unaware"), network, 8);
            }
            List<JsonNode> pids = granary.offline("status").done().get("nodes").findValues("pid");
            granary.offline("amend --admit Orchard --observer Auditor=" + auditorsKey)
                    .done();
            assertThat(granary.offline("status").done().get("nodes").findValues("pid"))
                    .as("no node restarts")
                    .isEqualTo(pids);
            Files.writeString(
                    unaware.dir().resolve("terms.json"),
                    "[{'type': 'open-account', 'member': 45, 'asset': 'UNIT@0', 'keys': ['%s']}]"
                            .formatted(auditorsKey)
                            .replace('\'', '"'));
            unaware.run("trade draft ~/terms.json --out ~/draft.json").done();

            assertThat(granary.run("account open --member Orchard --asset UNIT@0")
                            .done()
                            .at("/accounts/0")
                            .asLong())
                    .isEqualTo(FIRST_ACCOUNT);
            granary.run("transfer --from 190 --to %d --amount 100", FIRST_ACCOUNT)
                    .done();
            Terminal orchard;
            try (LocalNetwork network = LocalNetwork.open(granary.dir())) {
                orchard = Terminal.ofMember(dir.resolve("orchard"), network, LATER);
            }
            aLaterMembersProgramOpensItsPayerWithGenesisAlone(orchard);
            long own = aLaterMembersGatewayOpensItsNextAccount(orchard);
            granary.run("transfer --from %d --to %d --amount 50", FIRST_ACCOUNT, own)
                    .done();
            Files.writeString(orchard.dir().resolve("a.csv"), "from,to,amount,asset\n'" + own + ",191,3,UNIT@0\n");
            orchard.run("pay ~/a.csv").done();
            JsonNode paid;
            try (var gateway = new GatewayCaller(url, token)) {
                assertThat(gateway.getWithToken("/v1/members/45")
                                .ok()
                                .get("name")
                                .stringValue())
                        .isEqualTo("Orchard");
                gateway.operate("{'type': 'set-status', 'account': %d, 'status': 'open'}".formatted(own))
                        .ok();
                paid = gateway.signed("/v1/transfers", "seed-1", PAYMENT).join().ok();
            }

            var outsider = new Terminal(Files.createDirectory(dir.resolve("outsider")));
            Files.copy(granary.dir().resolve("genesis.json"), outsider.dir().resolve("genesis.json"));
            Files.writeString(
                    outsider.dir().resolve("short.json"),
                    paid.required("receipt").toString());
            outsider.offline("verify ~/short.json --genesis ~/genesis.json").wasStoppedInDoubt("handovers");

            granary.offline("amend --rekey-member 44 --rekey-member 0").done();

            try (var gateway = new GatewayCaller(url, token)) {
                assertThat(gateway.signed("/v1/transfers", "seed-1", PAYMENT)
                                .join()
                                .ok()
                                .get("id"))
                        .isEqualTo(paid.required("id"));
                gateway.signed("/v1/transfers", "seed-2", PAYMENT).join().ok();
                gateway.signed("/v1/transfers", PAID_BY_THE_OLD_RELEASE, PAYMENT)
                        .join()
                        .problem("key-reused");
            }
            assertThat(balance(auditor, FIRST_ACCOUNT)).isEqualTo(40);
            aNewKeyPaysOnlyWithTheRightSecret(granary, orchard);
            assertThat(balance(auditor, own)).isEqualTo(47);
            anObserverOnlyReads(auditor);

            String place = "hold place --from %d --to 190 --amount 1 --asset UNIT@0 --poster 190 --releaser 190"
                    .formatted(FIRST_ACCOUNT);
            String hold = granary.run(place).done().at("/holds/0").stringValue();
            granary.run("account open --member Orchard --asset UNIT@0 --draft ~/open.json")
                    .done();
            orchard.offline("trade sign %s/open.json --yes", granary.dir()).done();
            JsonNode opened = granary.run("trade submit ~/open.json").done();

            granary.offline("amend --remove Orchard --remove Auditor").done();

            assertThat(List.of(auditor, orchard))
                    .allMatch(gone -> gone.offline("balance 0 --timeout 3").exitCode() == ExitCode.UNKNOWN);
            // Orchard's key is neither its first nor a present one, but its folder has the secret.
            Files.copy(
                    granary.dir().resolve("directory"),
                    orchard.dir().resolve("directory"),
                    StandardCopyOption.REPLACE_EXISTING);
            orchard.offline("charter rekey").done();
            assertThat(granary.run("trade submit ~/open.json").done()).isEqualTo(opened);
            granary.run("hold release " + hold).done();
            granary.run("hold release "
                            + granary.run(place).done().at("/holds/0").stringValue())
                    .done();
            granary.run("transfer --from %d --to 190 --amount 40", FIRST_ACCOUNT)
                    .done();
        }
    }

    /** Stands for a full disk: under so long a name of the folder, a temporary file's path is too long. */
    private static Path withNoRoomForANewFile(Path folder) {
        return Path.of(folder + "/.".repeat((4072 - folder.toString().length()) / 2));
    }

    /** B3363. */
    private void aLaterMembersProgramOpensItsPayerWithGenesisAlone(Terminal member) {
        Genesis genesis = GenesisFile.read(member.dir().resolve("genesis.json"));
        Signer key = KeyFiles.read(member.dir().resolve("member.key"));
        try (var runtime = new ClientRuntime(1);
                var client = GranaryClient.connect(runtime, DirectorySource.of(genesis), LATER, key);
                var keyed = KeyedPayer.open(dir.resolve("key-cache"), client, genesis, LATER, key)) {
            assertThat(keyed.find("unused", Duration.ofMinutes(2))).isEmpty();
        }
    }

    private static long aLaterMembersGatewayOpensItsNextAccount(Terminal member) {
        GatewayConfig config = GatewayConfig.of(member.dir()).listeningAt(new HostAndPort("127.0.0.1", 0));
        try (LedgerAccess ledger = LedgerAccess.open(member.dir());
                Gateway server = Gateway.start(
                        config,
                        new Credentials(
                                ledger.genesis(),
                                ledger.genesisFile(),
                                LATER,
                                ledger.clientKey(LATER),
                                ledger.paymentSecret(LATER),
                                ledger.wallet(),
                                new RouteFile(member.dir())));
                var gateway = new GatewayCaller("http://127.0.0.1:" + server.port(), config.tokenFile())) {
            gateway.operate("{'type': 'open-account', 'member': 45, 'asset': 'UNIT@0', 'keys': ['%s']}"
                            .formatted(ledger.accountKey(0).publicKey()))
                    .ok();
            return FIRST_ACCOUNT + 1;
        }
    }

    private void aNewKeyPaysOnlyWithTheRightSecret(Terminal granary, Terminal member) throws IOException {
        Files.delete(member.dir().resolve("directory"));
        String next = member.run("charter rekey").done().get("key").stringValue();
        member.offline("charter rekey --finish --timeout 1").json(ExitCode.UNKNOWN);
        Path file = dir.resolve("rekey.json");
        granary.offline("charter draft --client-key Orchard=%s --out %s", next, file)
                .done();
        assertThat(member.offline("charter read " + file).done().get("warnings"))
                .isEmpty();
        Terminal other;
        try (LocalNetwork network = LocalNetwork.open(granary.dir())) {
            AmendmentDraft draft = AmendmentDraft.read(file, network.genesis());
            draft = network.keys().signedByAll(draft.verifier().epoch(), draft, AmendmentDraft::signedWith);
            draft.write(file);
            other = Terminal.ofMember(dir.resolve("other"), network, 7);
        }
        granary.offline("charter submit " + file).done();
        member.run("charter rekey --finish").done();

        Path secret = member.dir().resolve(PaymentSecret.FILE);
        Path kept = Files.move(secret, dir.resolve("kept"));
        member.run("pay ~/a.csv").wasStoppedInDoubt(PaymentSecret.FILE);
        Files.delete(member.dir().resolve("directory"));
        member.offline("gateway run").wasBadInput(PaymentSecret.FILE);
        assertThat(member.dir().resolve("directory"))
                .as("which a gateway's unit may not write")
                .doesNotExist();
        try (LedgerAccess access = LedgerAccess.open(withNoRoomForANewFile(member.dir()))) {
            assertThat(access.defaultMember()).isEqualTo(LATER);
        }
        member.offline("charter fetch").done();
        member.offline("charter rekey").wasBadInput(PaymentSecret.FILE);
        other.offline("charter rekey").done();
        Files.move(other.dir().resolve(PaymentSecret.FILE), secret);
        member.run("pay ~/a.csv").wasStoppedInDoubt("not the payment secret of member 45");
        Files.move(kept, secret, StandardCopyOption.REPLACE_EXISTING);
        member.run("pay ~/a.csv").done();
    }

    private static void anObserverOnlyReads(Terminal auditor) {
        assertThat(auditor.run("audit").done().get("ok").booleanValue()).isTrue();
        assertThat(auditor.offline("status").done().get("epoch").asLong()).isEqualTo(3);
        auditor.run("statement %d --out ~/statement.csv", FIRST_ACCOUNT).done();
        auditor.offline("verify ~/statement.csv --genesis ~/genesis.json").done();
        auditor.run("transfer --from 190 --to 191 --amount 1").wasBadInput("observer");
        auditor.run("account freeze 190").wasBadInput("observer");
        auditor.offline("gateway run").wasBadInput("observer");
    }

    private static long balance(Terminal reader, long account) {
        return reader.run("balance " + account).done().get("balance").asLong();
    }
}
