package granary.cli.operate;

import granary.cli.folder.KeyNames;
import granary.cli.folder.LedgerAccess;
import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.ExitCode;
import granary.client.interbank.RouteFile;
import granary.custody.KeyFiles;
import granary.custody.KeyLockedException;
import granary.files.settings.HostAndPort;
import granary.gateway.Credentials;
import granary.gateway.Gateway;
import granary.gateway.GatewayConfig;
import granary.localnet.CommandName;
import granary.localnet.LocalGateway;
import granary.localnet.LocalNetwork;
import granary.member.ceremony.MemberFolder;
import granary.protocol.crypto.SignerUnavailableException;
import granary.runtime.BoundedStop;
import granary.runtime.SetupException;
import granary.runtime.monitor.StandardError;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code gateway} commands run, start and stop a member's HTTP gateway. */
@Command(
        name = "gateway",
        description = "Serve the ledger over HTTP, with the keys of the folder in --dir.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            GatewayCommand.Run.class,
            GatewayCommand.Start.class,
            GatewayCommand.Stop.class,
            TokenCommand.class
        })
public final class GatewayCommand extends BaseCommand {

    /** Returns the fields that {@code status} shows for a local network's gateway, or none if it never had one. */
    static Map<String, @Nullable Object> asJson(Path dir) {
        var gateway = new LocalGateway(dir);
        var json = new LinkedHashMap<String, @Nullable Object>();
        url(dir).ifPresent(url -> {
            json.put("gateway", url);
            json.put("gateway_pid", gateway.process().map(ProcessHandle::pid).orElse(null));
            json.put("gateway_token_file", GatewayConfig.of(dir).tokenFile().toString());
        });
        return json;
    }

    static Optional<String> forPeople(Path dir) {
        var gateway = new LocalGateway(dir);
        return url(dir).map(url -> gateway.process().isPresent()
                ? "The gateway and its console are at %s. Its token is in %s."
                        .formatted(url, GatewayConfig.of(dir).tokenFile())
                : "The gateway is not running. " + CommandName.TYPED + " gateway start starts it.");
    }

    private static Optional<String> url(Path dir) {
        return new LocalGateway(dir).url().map(plain -> GatewayConfig.of(dir).scheme() + "://" + plain.getAuthority());
    }

    @Command(
            name = "run",
            description =
                    "Be the gateway, in the foreground, until SIGTERM. Its settings are in DIR/gateway.toml, if any.")
    static final class Run extends BaseCommand implements Callable<Integer> {
        @Option(
                names = "--listen",
                paramLabel = "HOST:PORT",
                description = "Outranks the settings (default: 127.0.0.1:7400).")
        @Nullable
        String listen;

        @Override
        public Integer call() {
            StandardError.detach();
            GatewayConfig settings = GatewayConfig.of(common.dir());
            GatewayConfig config = listen == null ? settings : settings.listeningAt(HostAndPort.parse(listen));
            try (Gateway gateway = Gateway.start(config, credentials(config))) {
                Runtime.getRuntime().addShutdownHook(new Thread(() -> BoundedStop.run(gateway::close)));
                common.progress("The gateway is at %s://%s. Its token is in %s."
                        .formatted(config.scheme(), config.listen(), config.tokenFile()));
                gateway.awaitEnd();
            } catch (KeyLockedException e) {
                System.err.println("granary: " + e.getMessage());
                return ExitCode.KEY_LOCKED;
            }
            return ExitCode.DONE;
        }

        /**
         * Tries every key, so that a PIN or a passphrase is asked for at the start. An unreachable HSM is only
         * reported, since it may come back.
         */
        private void unlockKeys() {
            for (Path file : KeyNames.filesIn(common.dir())) {
                try {
                    KeyFiles.read(file).check();
                } catch (KeyLockedException e) {
                    throw e;
                } catch (SignerUnavailableException e) {
                    common.progress(file + " cannot sign for now: " + e.getMessage());
                }
            }
        }

        private Credentials credentials(GatewayConfig config) {
            unlockKeys();
            try (LedgerAccess ledger = LedgerAccess.openAsGateway(common.dir(), config)) {
                int member = ledger.defaultMember();
                return new Credentials(
                        ledger.genesis(),
                        ledger.genesisFile(),
                        member,
                        ledger.clientKey(member),
                        ledger.paymentSecret(member),
                        ledger.wallet(),
                        new RouteFile(common.dir()));
            }
        }
    }

    @Command(name = "start", description = "Start the local network's gateway in the background, as up does.")
    static final class Start extends BaseCommand implements Callable<Integer> {

        @Override
        public Integer call() {
            if (!LocalNetwork.exists(common.dir()) || MemberFolder.exists(common.dir())) {
                throw new SetupException("there is no local network in " + common.dir() + ". " + CommandName.TYPED
                        + " up creates one, and a member's own gateway is started with: gateway run");
            }
            var gateway = new LocalGateway(common.dir());
            gateway.start();
            gateway.awaitListening();
            common.print(asJson(common.dir()), forPeople(common.dir()).orElseThrow());
            return ExitCode.DONE;
        }
    }

    @Command(name = "stop", description = "Stop the local network's gateway.")
    static final class Stop extends BaseCommand implements Callable<Integer> {

        @Override
        public Integer call() {
            boolean stopped = new LocalGateway(common.dir()).stop();
            common.print(Map.of("stopped", stopped), stopped ? "Stopped the gateway." : "The gateway was not running.");
            return ExitCode.DONE;
        }
    }
}
