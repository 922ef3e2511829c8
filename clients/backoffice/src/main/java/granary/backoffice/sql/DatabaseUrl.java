package granary.backoffice.sql;

import granary.runtime.SetupException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.postgresql.Driver;
import org.postgresql.PGProperty;

/**
 * A database's URL, in PostgreSQL's own form or the JDBC driver's. The driver knows only its own, and prints a URL that it
 * cannot read. So it is given one that has been checked and has no password, and no message here quotes what was written.
 */
public final class DatabaseUrl {
    private static final String HOST = "(?:[\\w.-]*|\\[[\\p{XDigit}:.%\\w]+])(?::\\d{1,5})?";
    private static final Pattern FORM = Pattern.compile("(?:jdbc:)?postgres(?:ql)?://"
            + "(?:(?<user>[^:/?]*)(?::(?<password>[^/?]*))?@)?"
            + "(?<hosts>" + HOST + "(?:," + HOST + ")*)"
            + "(?:/(?<name>[^/?@&;=]*))?"
            + "(?:\\?(?<query>.*))?");

    /** A value with this in it has swallowed the next parameter, and the server would quote it in an error. */
    private static final Pattern SWALLOWED_PASSWORD = Pattern.compile("(?i)password=");

    /** The driver would silently ignore PostgreSQL's own names for these. */
    private static final Map<String, PGProperty> RENAMED = Map.of(
            "application_name", PGProperty.APPLICATION_NAME,
            "channel_binding", PGProperty.CHANNEL_BINDING,
            "connect_timeout", PGProperty.CONNECT_TIMEOUT,
            "gssencmode", PGProperty.GSS_ENC_MODE,
            "krbsrvname", PGProperty.KERBEROS_SERVER_NAME,
            "require_auth", PGProperty.REQUIRE_AUTH,
            "sslnegotiation", PGProperty.SSL_NEGOTIATION,
            "target_session_attrs", PGProperty.TARGET_SERVER_TYPE);

    /** The driver knows these of PostgreSQL's own names, though they are not among its properties. */
    private static final Set<String> ALSO_KNOWN = Set.of("host", "port", "dbname");

    private static final Set<PGProperty> CASE_COUNTS =
            Set.of(PGProperty.TARGET_SERVER_TYPE, PGProperty.CHANNEL_BINDING);
    private static final Pattern WHOLE_NUMBER = Pattern.compile("-?[0-9]{1,10}");

    private final String jdbcUrl;
    private final Properties apart = new Properties();

    /** Throws a {@link SetupException} if the text is no such URL. */
    public DatabaseUrl(String text) {
        Matcher parts = FORM.matcher(text);
        if (!parts.matches()) {
            throw malformed();
        }
        // Only in the driver's parameters does a plus sign stand for a space.
        for (String name : new String[] {"user", "password"}) {
            if (parts.group(name) != null && !parts.group(name).isEmpty()) {
                apart.setProperty(name, decoded(parts.group(name).replace("+", "%2B")));
            }
        }
        var query = new StringJoiner("&", "?", "").setEmptyValue("");
        String[] parameters =
                Objects.requireNonNullElse(parts.group("query"), "").split("&", -1);
        for (int index = 0; index < parameters.length; index++) {
            if (!parameters[index].isEmpty()) {
                take(parameters[index], index + 1, query);
            }
        }
        jdbcUrl = "jdbc:postgresql://" + parts.group("hosts") + "/"
                + Objects.requireNonNullElse(parts.group("name"), "") + query;
        Properties settings = settings(new Properties());
        Stream.of(PGProperty.values()).forEach(setting -> requireUsable(setting, settings));
    }

    /** What the URL says overrides the defaults. */
    Connection connect(Properties defaults) throws SQLException {
        return new DatabaseHosts(this, DatabaseTls.ofThisProcess()).connect(defaults);
    }

    /** Returns what the URL, the defaults and the driver's own files say. */
    Properties settings(Properties defaults) {
        return parse(jdbcUrl, defaults);
    }

    /** Does the same as if the URL named only this one of its hosts. */
    Properties settingsAt(String host, String port, Properties defaults) {
        String only = "PGHOST=" + URLEncoder.encode(host, StandardCharsets.UTF_8) + "&PGPORT=" + port;
        return parse(jdbcUrl + (jdbcUrl.contains("?") ? "&" : "?") + only, defaults);
    }

    private Properties parse(String url, Properties defaults) {
        Properties settings = Driver.parseURL(url, over(defaults));
        if (settings == null) {
            throw malformed();
        }
        return settings;
    }

    private Properties over(Properties defaults) {
        var settings = new Properties();
        settings.putAll(defaults);
        settings.putAll(apart);
        return settings;
    }

    private void take(String parameter, int place, StringJoiner query) {
        String[] nameAndValue = parameter.split("=", 2);
        String name = nameAndValue[0];
        String value = nameAndValue.length == 2 ? nameAndValue[1] : "";
        if (name.equals("password") || name.equals("sslpassword")) {
            apart.setProperty(name, decoded(value));
        } else if (!name.matches("[\\w.]+") || SWALLOWED_PASSWORD.matcher(value).find()) {
            throw malformed();
        } else if (name.equals("host") && decoded(value).startsWith("/")) {
            throw new SetupException("the database must be reached by TCP, and not by a Unix socket. Name its host");
        } else if (RENAMED.containsKey(name)) {
            query.add(RENAMED.get(name).getName() + "=" + value.replace("read-write", "primary"));
        } else if (PGProperty.forName(name) != null || ALSO_KNOWN.contains(name)) {
            query.add(parameter);
        } else {
            throw new SetupException("parameter " + place
                    + " of the database's URL is not one of the JDBC driver's, which would ignore it. Correct it or leave it out."
                    + " A password file is named by PGPASSFILE");
        }
    }

    /** The driver would report such a mistake as a failure to connect, or take it for {@code false}. */
    private static void requireUsable(PGProperty setting, Properties settings) {
        String value = settings.getProperty(setting.getName());
        if (value == null || setting == PGProperty.PG_PORT || (setting == PGProperty.SSL && value.isEmpty())) {
            return;
        }
        String usual = String.valueOf(setting.getDefaultValue());
        List<String> choices = setting == PGProperty.SSL || usual.matches("true|false")
                ? List.of("true", "false")
                : setting == PGProperty.PROTOCOL_VERSION
                        ? List.of("3", "3.0", "3.2")
                        : List.of(Objects.requireNonNullElse(setting.getChoices(), new String[0]));
        if (WHOLE_NUMBER.matcher(usual).matches() && choices.isEmpty()) {
            long least = setting.getName().endsWith("Timeout") ? 0 : Integer.MIN_VALUE;
            // The driver reads this one with a fraction.
            boolean isUsable = setting == PGProperty.LOGIN_TIMEOUT
                    ? value.matches("[0-9]+(\\.[0-9]+)?")
                    : WHOLE_NUMBER.matcher(value).matches()
                            && Long.parseLong(value) >= least
                            && Long.parseLong(value) <= Integer.MAX_VALUE;
            if (!isUsable) {
                throw new SetupException(
                        "in the database's URL, %s must be a number within its range".formatted(setting.getName()));
            }
        } else if (!choices.isEmpty()) {
            List<String> words = setting == PGProperty.REQUIRE_AUTH ? List.of(value.split(",", -1)) : List.of(value);
            if (!words.stream().allMatch(word -> isAmong(choices, word, CASE_COUNTS.contains(setting)))) {
                throw new SetupException("in the database's URL, %s must be one of: %s"
                        .formatted(setting.getName(), String.join(", ", choices)));
            }
        }
    }

    private static boolean isAmong(List<String> choices, String word, boolean caseCounts) {
        return caseCounts ? choices.contains(word) : choices.stream().anyMatch(word::equalsIgnoreCase);
    }

    private static String decoded(String text) {
        try {
            return URLDecoder.decode(text, StandardCharsets.UTF_8);
        } catch (IllegalArgumentException _) {
            throw malformed();
        }
    }

    private static SetupException malformed() {
        return new SetupException(
                "write the database as postgresql://ROLE@HOST:PORT/NAME, with any parameters after it as"
                        + " ?NAME=VALUE&NAME=VALUE. Write a / ? & or % within a part as %2F, %3F, %26 or %25");
    }
}
