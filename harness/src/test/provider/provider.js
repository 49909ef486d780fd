// Runs the certified OpenID provider oidc-provider on loopback. Its one argument is JSON with the
// port, the client, and each account's groups. Its own sign-in page accepts any password.
import process from "node:process";
import Provider from "oidc-provider";

/** @type {{port: number, client: object, groups: Record<string, string[]>}} */
const { port, client, groups } = JSON.parse(process.argv[2]);

const provider = new Provider(`http://127.0.0.1:${port}`, {
  clients: [client],
  claims: { email: ["email", "email_verified"], profile: ["name"], groups: ["groups"] },
  cookies: { keys: ["for tests only"] },
  findAccount: (_, sub) => ({
    accountId: sub,
    claims: () => ({ sub, email: `${sub}@soc.example`, email_verified: true, groups: groups[sub] }),
  }),
});

// Its pages would load a font from the internet.
provider.use(async (context, next) => {
  await next();
  if (typeof context.body === "string")
    context.body = context.body.replace(/@import url.*?\);/g, "");
});

provider.listen(port, "127.0.0.1");
