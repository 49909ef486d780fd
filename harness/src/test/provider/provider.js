// Runs the certified OpenID provider oidc-provider on loopback. Its one argument is JSON with the
// port, the client, and each account's groups. Its own sign-in page accepts any password.
import process from "node:process";
import Provider from "oidc-provider";

/** @type {{port: number, client: object, groups: Record<string, string[]>}} */
const { port, client, groups } = JSON.parse(process.argv[2]);

/** The accounts that a request for /close/NAME has closed. @type {Set<string>} */
const closed = new Set();

const provider = new Provider(`http://127.0.0.1:${port}`, {
  clients: [{ ...client, grant_types: ["authorization_code", "refresh_token"] }],
  // Only this account gets refresh tokens, each of which works once.
  issueRefreshToken: (_context, _client, code) => code.accountId === "bob",
  rotateRefreshToken: true,
  claims: { email: ["email", "email_verified"], profile: ["name"], groups: ["groups"] },
  cookies: { keys: ["for tests only"] },
  findAccount: (_, sub) =>
    closed.has(sub)
      ? undefined
      : {
          accountId: sub,
          claims: () => ({
            sub,
            email: `${sub}@soc.example`,
            email_verified: true,
            groups: groups[sub],
          }),
        },
});

// Its pages would load a font from the internet.
provider.use(async (context, next) => {
  await next();
  if (typeof context.body === "string")
    context.body = context.body.replace(/@import url.*?\);/g, "");
});

provider.use(async (context, next) => {
  if (!context.path.startsWith("/close/")) return next();
  closed.add(context.path.slice("/close/".length));
  context.body = {};
});
provider.use(async (context, next) => {
  if (!context.path.startsWith("/ungroup/")) return next();
  groups[context.path.slice("/ungroup/".length)] = [];
  context.body = {};
});
provider.use(async (context, next) => {
  await next();
  console.log(context.path, context.status);
});
provider.listen(port, "127.0.0.1");
