import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.cert.CertPathValidatorException;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.CertificateParsingException;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.PKIXCertPathChecker;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/**
 * A bank's voting gateway, on the plain API and the standard library of Java 17.
 *
 * <pre>java Gateway.java CREDENTIALS RECORDS HOST:PORT...</pre>
 *
 * <p>A shop names the bank as the signer of a customer's debit, and the customer's order as the reference.
 * The gateway says yes only to an order that the bank has approved, and to one payment for each.
 * It also insists on voting on credits to the accounts in its records, and gives each no a code of ISO 20022.
 * Run several, and the bank votes while any of them lives. gateway.py is the same program.
 *
 * <p>RECORDS is a folder that stands for the bank's database, which all its gateways share:
 *
 * <pre>
 * orders/REFERENCE    what the bank has approved: "PAYER PAYEE AMOUNT CURRENCY"
 * fees/ACCOUNT        the most that this account of the network's may take out of an order: "FIXED BASIS_POINTS"
 * accounts/ACCOUNT    "open", or the code with which credits to it are declined, such as "AC04"
 * claims/REFERENCE    the id of the one payment that may use the order
 * doubts/DIGEST       a payment that may have a yes, until its outcome is recorded
 * outcomes/REFERENCE  "committed" or "aborted"
 * </pre>
 */
public final class Gateway {
    private static final int WORKERS = 16;
    private static final Duration ANSWER_WITHIN = Duration.ofSeconds(3); // a door answers every call within 2 s
    private static final long PREVIEW_LASTS_MS = 2000;
    private static final long PAUSE_MS = 100; // after a failure
    private static final String UNKNOWN_ACCOUNT = "AC01";
    private static final String FORBIDDEN = "AG01";
    private static final String UNSPECIFIED = "MS03";
    private static final Logger LOG = Logger.getLogger("gateway");

    private final ThreadLocal<Door> door;
    private final Bank bank;

    private Gateway(ThreadLocal<Door> door, Bank bank) {
        this.door = door;
        this.bank = bank;
    }

    public static void main(String[] args) {
        if (args.length < 3) {
            System.err.println("usage: java Gateway.java CREDENTIALS RECORDS HOST:PORT...");
            System.exit(2);
        }
        Thread.setDefaultUncaughtExceptionHandler((thread, error) -> {
            LOG.log(Level.SEVERE, "stopping", error);
            System.exit(1);
        });
        var door = ThreadLocal.withInitial(() -> new Door(Path.of(args[0]), List.of(args).subList(2, args.length)));
        try {
            var id = door.get().call("NewId", "{\"anchor\":1}", nowMs() + 20_000); // an id says who made it
            var member = id.get("proposer").get("member").text();
            LOG.info("listening for member " + member);
            var gateway = new Gateway(door, new Bank(Path.of(args[1]), member));
            new Thread(gateway::recover).start();
            new Thread(gateway::insist).start();
            gateway.listen();
        } catch (IOException | InterruptedException error) {
            throw new IllegalStateException(error);
        }
    }

    private static long nowMs() {
        return System.nanoTime() / 1_000_000;
    }

    /** When some terms were previewed, and what their look-up found. */
    private record Previewed(long at, CompletableFuture<Boolean> found) {}

    /** Polls for ever. This thread makes no other call, so its connection is always listening. */
    private void listen() throws IOException, InterruptedException {
        var workers = Executors.newFixedThreadPool(WORKERS);
        var freeWorkers = new Semaphore(WORKERS);
        var previewed = new HashMap<String, Previewed>(); // by terms
        while (true) {
            var mail = door.get().call("Poll", "{\"for_member\":true,\"previews\":true}", Long.MAX_VALUE);
            long received = nowMs();
            previewed.values().removeIf(kept -> kept.at() <= received - PREVIEW_LASTS_MS);
            for (var invitation : mail.get("invitations").items()) {
                freeWorkers.acquire();
                var early = previewed.remove(invitation.get("terms").source());
                workers.execute(() -> {
                    vote(invitation, early, received + invitation.get("remaining_ms").number());
                    freeWorkers.release();
                });
            }
            for (var preview : mail.get("previews").items()) {
                if (freeWorkers.tryAcquire()) { // a busy gateway does without
                    var found = CompletableFuture.supplyAsync(() -> lookUpEarly(preview.get("terms")), workers);
                    found.whenComplete((result, error) -> freeWorkers.release());
                    previewed.put(preview.get("terms").source(), new Previewed(received, found));
                }
            }
            for (var payment : mail.get("outcomes").items()) {
                if (payment.has("digest")) {
                    bank.finish(payment.get("digest").hex(), payment);
                }
            }
            if (mail.has("leave")) {
                door.get().leave();
                Thread.sleep(PAUSE_MS);
            }
        }
    }

    private boolean lookUpEarly(Json terms) {
        try {
            return bank.lookUp(terms);
        } catch (IOException error) {
            return false; // the vote looks again
        }
    }

    /** Uses the look-up of a preview that had the very same terms, if there was one and it found the order. */
    private void vote(Json invitation, Previewed early, long deadline) {
        try {
            if (nowMs() < deadline) {
                boolean forMember = invitation.has("for_member");
                var terms = invitation.get("terms");
                var code = forMember ? bank.screen(terms) : FORBIDDEN;
                if (code.isEmpty() && bank.signs(terms)) { // otherwise it only receives, and books the credit from its feed
                    boolean foundEarly = early != null && early.found().join();
                    code = (foundEarly || bank.lookUp(terms)) && bank.prepare(invitation) ? "" : FORBIDDEN;
                }
                door.get().call("Vote", "{\"id\":%s,\"digest\":%s,\"yes\":%b,\"decline_code\":\"%s\",\"for_member\":%b}"
                        .formatted(invitation.get("id"), invitation.get("digest"), code.isEmpty(), code, forMember), deadline);
            }
        } catch (IOException | InterruptedException error) {
            LOG.warning("no vote on " + invitation.get("id") + ": " + error);
        }
    }

    /** Has the cluster ask the bank about every credit to its accounts. Gateways that start together make the same change. */
    private void insist() {
        for (var name : bank.accounts()) {
            try {
                var account = door.get().call("GetAccount", "{\"account\":\"%s\"}".formatted(name), Long.MAX_VALUE);
                if (!account.has("screened")) {
                    door.get().call("SetScreening", "{\"account\":\"%s\",\"screened\":true,\"replaces\":%d}"
                            .formatted(name, account.get("screening_version").number()), Long.MAX_VALUE);
                }
            } catch (IOException | InterruptedException error) {
                LOG.severe("credits to account " + name + " are not screened: " + error);
            }
        }
    }

    /** Asks about what is still in doubt, for ever. Outcomes can be lost, and so can the gateway that waited for one. */
    private void recover() {
        try {
            while (true) {
                Thread.sleep(1000);
                for (var doubt : bank.inDoubt().entrySet()) {
                    try {
                        bank.finish(doubt.getKey(), door.get().call("Status", "{\"id\":%s,\"detail\":true}".formatted(doubt.getValue()), nowMs()));
                    } catch (IOException error) {
                        LOG.warning(doubt.getValue() + " is still in doubt: " + error);
                    }
                }
            }
        } catch (IOException | InterruptedException error) {
            throw new IllegalStateException(error);
        }
    }

    /** The bank's own rules and records. Replace this class with yours. */
    private record Bank(Path records, String member) {
        Bank {
            for (var table : List.of("orders", "fees", "accounts", "claims", "doubts", "outcomes")) {
                var folder = records.resolve(table).toFile();
                if (!folder.mkdirs() && !folder.isDirectory()) {
                    throw new IllegalArgumentException("cannot make " + folder);
                }
            }
        }

        String[] accounts() {
            return records.resolve("accounts").toFile().list();
        }

        boolean signs(Json terms) {
            return terms.get("legs").items().stream().map(leg -> leg.get("signer")).anyMatch(signer -> signer.get("member").text().equals(member) && !signer.has("number"));
        }

        /** Returns the code that declines a payment's credits, or nothing. A real bank checks the customer that the details name here. */
        String screen(Json terms) throws IOException {
            boolean known = signs(terms);
            for (var leg : terms.get("legs").items()) {
                var state = leg.get("amount").number() > 0 ? read("accounts", leg.get("account").text()).strip() : "";
                if (!state.isEmpty() && !state.equals("open")) {
                    return state.matches("[A-Za-z0-9]{1,6}") ? state : UNSPECIFIED;
                }
                known |= state.equals("open");
            }
            return known ? "" : UNKNOWN_ACCOUNT;
        }

        /** Changes nothing, since it also serves a preview, which may have no outcome. */
        boolean lookUp(Json terms) throws IOException {
            var reference = terms.get("reference").text();
            return reference.matches("[A-Za-z0-9-]+") && approved(reference, terms);
        }

        /** Says yes only once that is on disk. Any gateway that is asked again gives the same answer. The terms must have passed lookUp. */
        boolean prepare(Json invitation) throws IOException {
            var reference = invitation.get("terms").get("reference").text();
            if (read("outcomes", reference).equals("aborted")) { // a restore may lose an abort, and the payment may then come again
                return false;
            }
            var digest = invitation.get("digest").hex();
            writeOnce("doubts", digest, "{\"id\":%s,\"reference\":\"%s\"}".formatted(invitation.get("id"), reference));
            return claim(reference, invitation.get("id"), digest);
        }

        /** Goes by the id. After a restore another of the shop's terminals may send it again, and the digest then differs. */
        boolean claim(String reference, Json id, String digest) throws IOException {
            var name = String.join(" ", id.get("proposer").get("member").text(), id.get("anchor").text(), id.get("time").text(), id.get("key").text());
            return List.of(name, digest).contains(writeOnce("claims", reference, name)); // older records have the digest
        }

        /** A yes signs every debit that names the bank, and anyone may write such terms. So this reads them all. */
        boolean approved(String reference, Json terms) throws IOException {
            var order = read("orders", reference).strip().split("\\s+");
            if (order.length != 4 || terms.has("capture_within_ms") || terms.has("refunds") || terms.has("draws_on")) { // an order is a plain sale
                return false;
            }
            boolean signed = false;
            boolean paid = false;
            for (var leg : terms.get("legs").items()) {
                var signer = leg.get("signer");
                var moves = List.of(leg.get("account").text(), leg.get("amount").text(), leg.get("currency").text());
                if (moves.equals(List.of(order[0], "-" + order[2], order[3]))) {
                    signed = signer.get("member").text().equals(member) && !signer.has("number");
                } else if (leg.get("amount").number() < 0) { // another bank could take the same credit for its own customer's debit
                    return false;
                } else if (leg.get("account").text().equals(order[1])) { // the legs sum to zero, so the payee gets all but the fees
                    paid = true;
                } else if (!allowedFee(leg, Long.parseLong(order[2]))) {
                    return false;
                }
            }
            return signed && paid;
        }

        /** A credit to any other account could be a thief's. */
        boolean allowedFee(Json leg, long price) throws IOException {
            var fee = read("fees", leg.get("account").text()).strip().split("\\s+");
            long most = fee.length == 2 ? Long.parseLong(fee[0]) + (price * Long.parseLong(fee[1]) + 9999) / 10000 : 0;
            boolean allowed = leg.get("amount").number() <= most;
            if (!allowed) {
                LOG.warning("fees/" + leg.get("account").text() + " does not allow a fee of " + leg.get("amount").text());
            }
            return allowed;
        }

        /** Goes by the outcome and never by the vote, since another gateway's may have counted. */
        void finish(String digest, Json payment) throws IOException {
            var doubt = read("doubts", digest);
            var state = payment.get("state").text();
            if (doubt.isEmpty() || !Set.of("STATE_COMMITTED", "STATE_ABORTED").contains(state)) {
                return;
            }
            var reference = Json.parse(doubt).get("reference").text();
            boolean committed = state.equals("STATE_COMMITTED");
            if (committed && !payment.get("digest").hex().equals(digest)) { // after a restore an id may have other terms
                var terms = payment.get("detail").get("terms");
                committed = terms.get("reference").text().equals(reference) && approved(reference, terms);
            }
            var outcome = committed ? "committed" : "aborted";
            // Its gateway may have yet to claim the order.
            if (claim(reference, Json.parse(doubt).get("id"), digest) && !writeOnce("outcomes", reference, outcome).equals(outcome)) {
                LOG.severe(reference + " has " + outcome + ", but another outcome was recorded before a restore: correct the record");
                return;
            }
            Files.deleteIfExists(records.resolve("doubts").resolve(digest));
        }

        /** Returns the payments' ids, by digest. */
        Map<String, Json> inDoubt() throws IOException {
            var ids = new HashMap<String, Json>();
            try (var paths = Files.newDirectoryStream(records.resolve("doubts"))) {
                for (var path : paths) {
                    var digest = path.getFileName().toString();
                    var doubt = read("doubts", digest);
                    if (!doubt.isEmpty()) {
                        ids.put(digest, Json.parse(doubt).get("id"));
                    }
                }
            }
            return ids;
        }

        String read(String table, String key) throws IOException {
            try {
                return Files.readString(records.resolve(table).resolve(key));
            } catch (NoSuchFileException absent) {
                return "";
            }
        }

        /** Returns what the row holds, which is the first value that any gateway wrote. */
        String writeOnce(String table, String key, String value) throws IOException {
            var draft = Files.createTempFile(records, "draft", "");
            var held = value;
            try {
                Files.writeString(draft, value, StandardOpenOption.SYNC);
                Files.createLink(records.resolve(table).resolve(key), draft);
            } catch (FileAlreadyExistsException taken) {
                held = read(table, key);
            } finally {
                Files.delete(draft);
            }
            try (var folder = FileChannel.open(records.resolve(table))) {
                folder.force(true);
            }
            return held;
        }
    }

    /** One thread's one connection, which moves to the next door after any failure. */
    private static final class Door {
        private final Path credentials;
        private final List<String> addresses;
        private HttpClient http;
        private String files = ""; // those that http was made with

        Door(Path credentials, List<String> addresses) {
            this.credentials = credentials;
            this.addresses = new ArrayList<>(addresses);
            Collections.shuffle(this.addresses);
        }

        /** Repeats a call until it is answered, or nowMs passes the deadline. Every call may be repeated. */
        Json call(String method, String request, long deadline) throws IOException, InterruptedException {
            while (true) {
                long pause = PAUSE_MS;
                boolean passing = true;
                String failure;
                try {
                    var response = post(method, request);
                    var answer = Json.parse(response.body());
                    if (response.statusCode() == 200) {
                        return answer;
                    }
                    passing = response.statusCode() == 429 || response.statusCode() == 503;
                    failure = answer.toString();
                    pause += answer.get("retry_after_ms").number();
                } catch (IOException | GeneralSecurityException error) {
                    failure = error.toString();
                }
                if (passing) {
                    leave();
                }
                if (!passing || nowMs() + pause > deadline) {
                    throw new IOException(method + ": " + failure);
                }
                Thread.sleep(pause);
            }
        }

        void leave() {
            http = null; // its connection closes when it is collected, and stops listening sooner
            Collections.rotate(addresses, 1);
        }

        private HttpResponse<String> post(String method, String request) throws IOException, GeneralSecurityException, InterruptedException {
            var present = Files.readString(credentials.resolve("ca.pem")) + Files.readString(credentials.resolve("cert.pem"));
            if (http == null || !present.equals(files)) { // a rotation waits until no connection has an old certificate
                http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).sslContext(tls()).build();
                if (!files.isEmpty() && !present.equals(files)) {
                    System.gc(); // Java 17 has no other way to close the last client's connection
                }
                files = present;
            }
            var uri = URI.create("https://" + addresses.get(0) + "/tollgate.v1.Clearing/" + method);
            var post = HttpRequest.newBuilder(uri).POST(HttpRequest.BodyPublishers.ofString(request));
            var response = http.sendAsync(post.build(), HttpResponse.BodyHandlers.ofString());
            try {
                return response.get(ANSWER_WITHIN.toMillis(), TimeUnit.MILLISECONDS); // a request's own timeout ends at the headers
            } catch (ExecutionException | TimeoutException error) {
                response.cancel(true);
                throw new IOException(error);
            }
        }

        /** Reads the credentials again, since renewals replace them. */
        private SSLContext tls() throws IOException, GeneralSecurityException {
            var key = new PKCS8EncodedKeySpec(blocks("key.pem", "PRIVATE KEY").get(0));
            var own = KeyStore.getInstance("PKCS12");
            own.load(null, null);
            own.setKeyEntry("gateway", KeyFactory.getInstance("EC").generatePrivate(key), new char[0], certificates("cert.pem").toArray(Certificate[]::new));
            var keys = KeyManagerFactory.getInstance("SunX509");
            keys.init(own, new char[0]);

            var anchors = new HashSet<TrustAnchor>();
            certificates("ca.pem").forEach(authority -> anchors.add(new TrustAnchor(authority, null)));
            var rules = new PKIXBuilderParameters(anchors, null);
            rules.setRevocationEnabled(false); // revocations are lines of ca.pem
            rules.addCertPathChecker(new RevokedServers(Files.readAllLines(credentials.resolve("ca.pem"))));
            var trust = TrustManagerFactory.getInstance("PKIX");
            trust.init(new CertPathTrustManagerParameters(rules));

            var tls = SSLContext.getInstance("TLSv1.3");
            tls.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
            return tls;
        }

        private List<X509Certificate> certificates(String file) throws IOException, GeneralSecurityException {
            var all = new ArrayList<X509Certificate>();
            for (var der : blocks(file, "CERTIFICATE")) {
                all.add((X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(der)));
            }
            return all;
        }

        private List<byte[]> blocks(String file, String kind) throws IOException {
            var pem = Pattern.compile("-----BEGIN " + kind + "-----([^-]*)-----END").matcher(Files.readString(credentials.resolve(file), UTF_8));
            var blocks = pem.results().map(block -> Base64.getMimeDecoder().decode(block.group(1))).toList();
            if (blocks.isEmpty()) {
                throw new IOException(file + " has no " + kind);
            }
            return blocks;
        }
    }

    private static final class RevokedServers extends PKIXCertPathChecker {
        private final List<String> lines;

        RevokedServers(List<String> lines) {
            this.lines = lines;
        }

        @Override
        public void check(Certificate certificate, Collection<String> unresolved) throws CertPathValidatorException {
            try {
                Collection<List<?>> names = ((X509Certificate) certificate).getSubjectAlternativeNames();
                for (var name : Objects.requireNonNullElse(names, List.<List<?>>of())) {
                    if (lines.contains("# revoked server: " + name.get(1))) {
                        throw new CertPathValidatorException(name.get(1) + " has been revoked");
                    }
                }
            } catch (CertificateParsingException error) {
                throw new CertPathValidatorException(error);
            }
        }

        @Override
        public void init(boolean forward) {}

        @Override
        public boolean isForwardCheckingSupported() {
            return true;
        }

        @Override
        public Set<String> getSupportedExtensions() {
            return Set.of();
        }
    }

    /**
     * Enough JSON for a door's answers, since Java has none of its own. Use your usual library instead. A field that is zero, false or
     * empty is absent. Text keeps its escapes, which is safe because all that is used here must match a pattern that has none.
     */
    private record Json(String source, Map<String, Json> fields, List<Json> items) {
        private static final Json ABSENT = new Json("", Map.of(), List.of());
        private static final Pattern TOKEN = Pattern.compile("\\G[\\s,:]*+(\"(?:[^\"\\\\]++|\\\\.)*+\"|[{}\\[\\]]|[\\w.+-]++)");

        static Json parse(String text) throws IOException {
            var tokens = TOKEN.matcher(text);
            next(tokens);
            return value(text, tokens);
        }

        private static String next(Matcher tokens) throws IOException {
            if (!tokens.find()) {
                throw new IOException("the answer is not JSON");
            }
            return tokens.group(1);
        }

        private static Json value(String text, Matcher tokens) throws IOException {
            int start = tokens.start(1);
            var first = tokens.group(1);
            var fields = new HashMap<String, Json>();
            var items = new ArrayList<Json>();
            while (first.equals("{") && !next(tokens).equals("}")) {
                var name = value(text, tokens).text();
                next(tokens);
                fields.put(name, value(text, tokens));
            }
            while (first.equals("[") && !next(tokens).equals("]")) {
                items.add(value(text, tokens));
            }
            return new Json(text.substring(start, tokens.end(1)), fields, items);
        }

        boolean has(String name) {
            return fields.containsKey(name);
        }

        Json get(String name) {
            return fields.getOrDefault(name, ABSENT);
        }

        String text() {
            return source.startsWith("\"") ? source.substring(1, source.length() - 1) : source;
        }

        long number() {
            return source.isEmpty() ? 0 : Long.parseLong(text());
        }

        String hex() {
            return HexFormat.of().formatHex(Base64.getDecoder().decode(text()));
        }

        @Override
        public String toString() {
            return source;
        }
    }
}
