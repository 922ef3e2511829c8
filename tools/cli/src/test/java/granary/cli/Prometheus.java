package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A real Prometheus with the files in deploy/. It looks oftener than they say, but its rules are unchanged. */
final class Prometheus implements AutoCloseable {
    static final Path DEPLOY = Path.of(System.getProperty("granary.root"), "deploy");

    /** A member who has only that node. */
    private static final String LONE_JOB = """
              - job_name: granary-lone
                file_sd_configs: [{files: [targets.json]}]
                relabel_configs: [{source_labels: [instance], regex: "storage:0", action: keep}]
            """;

    private static final Pattern LISTENING = Pattern.compile("msg=\"Listening on\".* address=(\\S+)");

    private final Path log;
    private final Process process;

    Prometheus(Path dir, String targets, URI gateway) throws IOException {
        requireInstalled();
        Files.copy(DEPLOY.resolve("alerts.yml"), dir.resolve("alerts.yml"));
        Files.writeString(dir.resolve("targets.json"), targets);
        Files.writeString(dir.resolve("gateways.json"), "[{\"targets\": [\"%s\"]}]".formatted(gateway.getAuthority()));
        Files.writeString(
                dir.resolve("prometheus.yml"),
                Files.readString(DEPLOY.resolve("prometheus.yml")).replace("15s", "3s") + LONE_JOB);
        log = dir.resolve("log");
        process = new ProcessBuilder(
                        "prometheus",
                        "--config.file=prometheus.yml",
                        "--storage.tsdb.path=data",
                        "--web.listen-address=127.0.0.1:0")
                .directory(dir.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
    }

    static void requireInstalled() {
        boolean installed = Stream.of("prometheus", "promtool")
                .allMatch(tool -> Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
                        .anyMatch(folder -> Files.isExecutable(Path.of(folder, tool))));
        assumeTrue(installed || "true".equals(System.getenv("CI")), "Prometheus is not installed");
    }

    /** Fails unless it succeeds. */
    static void promtool(String input, String... words) throws IOException, InterruptedException {
        requireInstalled();
        Process tool = new ProcessBuilder(
                        Stream.concat(Stream.of("promtool"), Stream.of(words)).toList())
                .directory(DEPLOY.toFile())
                .redirectErrorStream(true)
                .start();
        try (var in = tool.getOutputStream()) {
            in.write(input.getBytes(StandardCharsets.UTF_8));
        }
        String said = new String(tool.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(tool.waitFor()).as(said).isZero();
    }

    static String read(String url) throws IOException {
        try (var page = URI.create(url).toURL().openStream()) {
            return new String(page.readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    /** The series that have a number now. Throws while it is still starting, and if the query is wrong. */
    List<JsonNode> query(String expression) throws IOException {
        String said = Files.readString(log);
        String address = LISTENING
                .matcher(said)
                .results()
                .findFirst()
                .orElseThrow(() -> new IOException(said))
                .group(1);
        String answer = read(
                "http://" + address + "/api/v1/query?query=" + URLEncoder.encode(expression, StandardCharsets.UTF_8));
        return JsonMapper.shared()
                .readTree(answer)
                .at("/data/result")
                .valueStream()
                .filter(series -> !series.at("/value/1").asString().equals("NaN"))
                .toList();
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
