package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class AlertRulesIT {
    @Test
    void theRulesPassTheirOwnTests() throws IOException, InterruptedException {
        Prometheus.promtool("", "check", "config", "prometheus.yml");
        Prometheus.promtool("", "test", "rules", "alerts-test.yml");
    }

    @Test
    void everyAlertIsTestedFiring() throws IOException {
        assertThat(all("- alertname: (\\w+)", read("alerts-test.yml")))
                .hasSameElementsAs(all("- alert: (\\w+)", read("alerts.yml")));
    }

    @Test
    void everyAlertLinksToARunbookOfItsOwnAndNoRunbookIsLeftOver() throws IOException {
        String manual = read("../docs/operations.md");
        List<String> runbooks = all("(?m)^### (.+)\\n\\n[^#]", manual.substring(manual.indexOf("## Runbooks"))).stream()
                .map(title ->
                        "docs/operations.md#" + title.toLowerCase(Locale.ROOT).replace(' ', '-'))
                .toList();

        assertThat(all("runbook: (\\S+)", read("alerts.yml")))
                .isNotEmpty()
                .hasSameSizeAs(all("- alert: (\\w+)", read("alerts.yml")))
                .containsExactlyInAnyOrderElementsOf(runbooks);
    }

    static List<String> all(String pattern, String text) {
        return Pattern.compile(pattern)
                .matcher(text)
                .results()
                .map(found -> found.group(1))
                .toList();
    }

    static String read(String file) throws IOException {
        return Files.readString(Prometheus.DEPLOY.resolve(file));
    }
}
