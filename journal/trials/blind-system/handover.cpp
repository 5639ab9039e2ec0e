// A mobile network: cells hand phones (UEs) over, mobility managers (amf) track them, gateways (upf)
// tunnel their packets, and one operations node (oam) upgrades cells in waves. Times are microseconds.
// Usage: handover OUT SEED PROCESSES EVENTS [BUG,...|all]
// Bugs: ghost, overbook, stale, leak, wave, timer, address
#include <algorithm>
#include <cmath>
#include <cstdio>
#include <filesystem>
#include <functional>
#include <map>
#include <random>
#include <set>
#include <string>
#include <vector>
using namespace std;
using L = long long;
const L MS = 1000, GUARD = 200 * MS, CAPACITY = 100, WAVE = 4;
struct Msg { string kind; L ue = 0, hop = 0, session = 0, packets = 0, version = 0; int cell = -1, from = 0; };
struct Ctx { string state; L hop = 0, session = 0, buffer = 0, stamp = 0; int peer = -1; };
struct Route { int cell = -1; L hop = 0, ip = 0; };
struct Proc {
  string name, log;
  L seq = 0, offset = 0, nextIp = 0;
  bool up = true, barred = false;
  map<string, L> n;
  map<L, Ctx> ctx;
  map<L, Route> route;
  vector<L> freeIps;
};
struct Ue { int cell = -1, home = 0; L hop = 0, quietUntil = 0; };
vector<Proc> P;
vector<Ue> U;
int cells, amfs, upfs, oam, me, cursor;
L now, events, target, ids, stamps, version = 1;
string bugs, sends;
mt19937_64 rng;
multimap<L, function<void()>> agenda;
map<string, string> vars;
map<string, map<string, string>> patches;
map<string, L> fired;
map<int, L> draining;

double uni() { return (rng() >> 11) / 9007199254740992.0; }
L pick(L n) { return rng() % n; }
L hot(L n, double power) { return L(pow(uni(), power) * n); }
string Q(const string& s) { return '"' + s + '"'; }
string N(L v) { return to_string(v); }
void after(L d, function<void()> f) { agenda.emplace(now + d, move(f)); }
bool bug(const string& b, double p) {
  if ((bugs != "all" && bugs.find(b) == string::npos) || uni() >= p) return false;
  return ++fired[b];
}
void add(const string& v, L d) { if (d) vars[v] = N(P[me].n[v] += d); }
void put(const string& m, L k, const string& v) { patches[m][N(k)] = v; }
L blocks(L ue) { return 2 + ue % 5; }
int amfOf(L ue) { return cells + ue % amfs; }
int upfOf(L ue) { return cells + amfs + ue % upfs; }
string object(const map<string, string>& m) {
  string s;
  for (auto& [k, v] : m) s += (s.empty() ? "" : ",") + Q(k) + ":" + v;
  return "{" + s + "}";
}
void emit(const string& label, const string& recv = "") {
  Proc& p = P[me];
  for (auto& [k, m] : patches) vars[k] = object(m);
  p.log += "{\"seq\":" + N(++p.seq) + ",\"ts\":" + N(1799000000000000 + now + p.offset) + ",\"label\":" + Q(label) + recv;
  if (!sends.empty()) p.log += ",\"send\":[" + sends + "]";
  if (!vars.empty()) p.log += ",\"set\":" + object(vars);
  p.log += "}\n";
  vars.clear(), patches.clear(), sends.clear(), events++;
}
string handle(const Msg& m);
void send(int to, const string& kind, Msg m) {
  m.kind = kind, m.from = me;
  string id = Q("m" + N(++ids));
  map<string, string> d{{"kind", Q(kind)}};
  if (m.ue) d["ue"] = N(m.ue);
  if (m.hop) d["hop"] = N(m.hop);
  if (m.packets) d["packets"] = N(m.packets);
  if (m.version) d["version"] = N(m.version);
  sends += (sends.empty() ? "" : ",") + object({{"id", id}, {"to", Q(P[to].name)}, {"data", object(d)}});
  if (uni() < .002) return;
  L delay = 500 + L(-3000 * log(1 - uni())) + (uni() < .004 ? pick(1500 * MS) : 0);
  after(delay, [=] {
    if (!P[me = to].up) return;
    emit(handle(m), ",\"recv\":[" + id + "]");
    if (uni() < .002) after(pick(20 * MS), [=] { if (P[me = to].up) emit("duplicate", ",\"recv_again\":[" + id + "]"); });
  });
}

bool onAir(const string& s) { return s == "serving" || s == "preparing" || s == "switching"; }
void leave(L ue) { if (U[ue].cell == me) U[ue].cell = -1, U[ue].quietUntil = now + GUARD + 50 * MS; }
void flush(Ctx& c, const string& into) { add("buffered", -c.buffer), add(into, c.buffer), c.buffer = 0; }
void drop(L ue) {
  flush(P[me].ctx[ue], "dropped"), leave(ue), add("used", -blocks(ue));
  for (auto m : {"ctx", "session", "grant"}) put(m, ue, "null");
  P[me].ctx.erase(ue);
}
void enter(L ue, const string& state) {
  Ctx& c = P[me].ctx[ue];
  c.state = state, c.stamp = ++stamps, put("ctx", ue, Q(state));
  if (state == "serving" || (state == "left" && bug("timer", .5))) return;
  after(GUARD, [ue, at = me, stamp = c.stamp] {
    auto i = P[me = at].ctx.find(ue);
    if (i == P[me].ctx.end() || i->second.stamp != stamp) return;
    if (i->second.state == "preparing") flush(i->second, "delivered"), add("ho_failed", 1), enter(ue, "serving");
    else drop(ue);
    emit("guard timeout");
  });
}
bool admits(L ue) {
  Proc& p = P[me];
  return !p.barred && !p.ctx.count(ue) && (p.n["used"] + blocks(ue) <= CAPACITY || bug("overbook", .05));
}
void create(const Msg& m, const string& state) {
  Ctx& c = P[me].ctx[m.ue];
  c.hop = m.hop, c.session = m.session, c.peer = m.from;
  add("used", blocks(m.ue)), put("grant", m.ue, N(blocks(m.ue))), put("session", m.ue, N(m.session)), enter(m.ue, state);
}
string atCell(const Msg& m) {
  Proc& p = P[me];
  const string& k = m.kind;
  Ctx* c = p.ctx.count(m.ue) ? &p.ctx[m.ue] : nullptr;
  auto in = [&](const char* s) { return c && c->state == s && c->hop == m.hop; };
  if (k == "data" || k == "forward") {
    if (c && c->state == "left" && k == "data") return send(c->peer, "forward", m), add("forwarded", m.packets), "forward";
    if (!c || c->state == "left") return add("dropped", m.packets), "discard";
    if (c->state == "serving") return add("delivered", m.packets), "deliver";
    return c->buffer += m.packets, add("buffered", m.packets), "buffer";
  }
  if (k == "ho_request") {
    if (!admits(m.ue)) return send(m.from, "ho_reject", m), "refuse";
    return create(m, "reserved"), send(m.from, "ho_ack", m), "admit";
  }
  if (k == "ho_reject" && in("preparing")) return flush(*c, "delivered"), add("ho_failed", 1), enter(m.ue, "serving"), "stay";
  if (k == "ho_ack" && in("preparing")) {
    send(m.from, "ho_execute", m), c->peer = m.from;
    if (c->buffer) send(m.from, "forward", {.ue = m.ue, .packets = c->buffer});
    flush(*c, "forwarded"), leave(m.ue), add("ho_done", 1), enter(m.ue, bug("ghost", .005) ? "serving" : "left");
    return "hand over";
  }
  if (k == "ho_execute" && in("reserved"))
    return U[m.ue].cell = me, enter(m.ue, "switching"), send(amfOf(m.ue), "path_switch", m), "arrive";
  if (k == "accept" && (in("switching") || in("attaching"))) {
    if (in("switching")) send(c->peer, "release", m);
    return flush(*c, "delivered"), enter(m.ue, "serving"), "serve";
  }
  if (k == "release" && in("left")) return drop(m.ue), "release";
  if (k == "drain" && m.version <= p.n["software"]) return send(oam, "upgraded", m), "confirm";
  if (k == "drain" && !p.barred) {
    p.barred = true, vars["barred"] = "true";
    after(20 * MS + pick(60 * MS), [m, at = me] {
      if (!P[me = at].up || !P[me].barred) return;
      P[me].barred = false, vars["barred"] = "false", add("software", m.version - P[me].n["software"]);
      send(oam, "upgraded", m), emit("upgrade");
    });
    return "bar";
  }
  return "ignore";
}
string atAmf(Msg m) {
  Route& r = P[me].route[m.ue];
  if (m.kind == "modified") return m.hop == r.hop ? send(r.cell, "accept", m), "accept" : "ignore";
  if (m.hop <= r.hop) return "stale";
  bool gone = m.kind == "detach";
  r.hop = m.hop, m.cell = r.cell = m.from;
  put("known_hop", m.ue, N(m.hop)), put("location", m.ue, gone ? "null" : Q(P[m.from].name));
  send(upfOf(m.ue), gone ? "delete" : "modify", m);
  return gone ? "deregister" : "register";
}
string atUpf(const Msg& m) {
  Proc& p = P[me];
  Route& r = p.route[m.ue];
  if (m.hop <= r.hop && !bug("stale", 1)) return "stale";
  r.hop = m.hop, put("tunnel_hop", m.ue, N(m.hop));
  if (m.kind == "delete") {
    if (r.ip) p.freeIps.push_back(r.ip), add("bearers", -1), put("ip", m.ue, "null"), put("tunnel", m.ue, "null");
    return r.ip = 0, r.cell = -1, "close tunnel";
  }
  if (!r.ip) {
    if (p.freeIps.empty()) p.freeIps.push_back(me * 65536LL + ++p.nextIp);
    r.ip = p.freeIps.back(), add("bearers", 1), put("ip", m.ue, N(r.ip));
    if (!bug("address", .05)) p.freeIps.pop_back();
  }
  return r.cell = m.cell, put("tunnel", m.ue, Q(P[m.cell].name)), send(m.from, "modified", m), "point tunnel";
}
string handle(const Msg& m) {
  if (me != oam) return me < cells ? atCell(m) : me < cells + amfs ? atAmf(m) : atUpf(m);
  if (!draining.count(m.from) || draining[m.from] != m.version) return "ignore";
  return draining.erase(m.from), patches["draining"][P[m.from].name] = "null", "cell done";
}
void drain(int c, L v) {
  if (!draining.count(c) || draining[c] != v) return;
  me = oam, patches["draining"][P[c].name] = N(v), send(c, "drain", {.version = v}), emit("drain");
  after(300 * MS, [=] { drain(c, v); });
}
void rollout() {
  if (cursor == cells && draining.empty()) {
    if (version == 3) return;
    me = oam, cursor = 0, vars["release"] = N(++version), emit("new release");
  }
  if (cursor < cells && (L(draining.size()) < WAVE || bug("wave", .02))) draining[cursor] = version, drain(cursor++, version);
  after(5 * MS, rollout);
}
void crashes() {
  if (events >= target) return;
  after(100 * MS + pick(600 * MS), crashes);
  me = uni() < .85 ? pick(cells) : cells + pick(amfs + upfs);
  Proc& p = P[me];
  if (!p.up) return;
  while (!p.ctx.empty()) add("ho_failed", p.ctx.begin()->second.state == "preparing"), drop(p.ctx.begin()->first);
  patches.clear();
  if (me < cells) vars["ctx"] = vars["session"] = vars["grant"] = "null";
  p.up = false, vars["up"] = "false", emit("crash");
  after(200 * MS + pick(600 * MS), [at = me] {
    P[me = at].up = true, vars["up"] = "true", add("boots", 1);
    if (P[me].barred) P[me].barred = false, vars["barred"] = "false";
    emit("restart");
  });
}
void traffic() {
  if (events >= target) return;
  after(1 + pick(60 * MS / cells), traffic);
  L ue = 1 + hot(U.size() - 1, 3);
  Ue& u = U[ue];
  double x = uni();
  if (u.cell < 0 && now >= u.quietUntil) {
    if (!P[me = (u.home + pick(3)) % cells].up) return;
    if (!admits(ue)) return u.quietUntil = now + 2000 * MS, add("blocked", 1), emit("block");
    Msg m{.ue = ue, .hop = ++u.hop, .session = ++stamps};
    u.cell = me, create(m, "attaching"), send(amfOf(ue), "attach", m), emit("attach");
  } else if (x < .68) {
    if (!P[me = upfOf(ue)].up || P[me].route[ue].cell < 0) return;
    L n = 1 + hot(64, 3);
    add("injected", n), send(P[me].route[ue].cell, "data", {.ue = ue, .packets = n - (n > 1 && bug("leak", .002))}), emit("downlink");
  } else if (u.cell >= 0 && P[me = u.cell].ctx[ue].state == "serving") {
    if (x > .9) return drop(ue), send(amfOf(ue), "detach", {.ue = ue, .hop = ++u.hop}), emit("detach");
    int row = int(sqrt(cells)), steps[] = {1, -1, row, -row, row + 1, -row - 1};
    Ctx& c = P[me].ctx[ue];
    c.hop = ++u.hop, add("ho_started", 1), enter(ue, "preparing");
    send((me + cells + steps[pick(6)]) % cells, "ho_request", {.ue = ue, .hop = c.hop, .session = c.session}), emit("measure");
  }
}
int main(int argc, char** argv) {
  if (argc < 5) return fputs("usage: handover OUT SEED PROCESSES EVENTS [BUG,...|all]\n", stderr), 2;
  string out = argv[1];
  int n = stoi(argv[3]);
  rng.seed(stoll(argv[2])), target = stoll(argv[4]), bugs = argc > 5 ? argv[5] : "";
  amfs = max(2, n / 32), upfs = max(2, n / 16 - 1), oam = n - 1, cursor = cells = oam - amfs - upfs;
  P.resize(n), U.resize(cells * 20);
  for (Ue& u : U) u.home = hot(cells, 2);
  for (int i = 0; i < n; i++) {
    int role = i < cells ? 0 : i < cells + amfs ? 1 : i < oam ? 2 : 3, first[] = {0, cells, cells + amfs};
    const char* names[] = {"cell-", "amf-", "upf-"};
    const char* init[] = {
        R"("barred":false,"software":1,"used":0,"buffered":0,"delivered":0,"dropped":0,"forwarded":0,"blocked":0,)"
        R"("ho_started":0,"ho_done":0,"ho_failed":0,"ctx":{},"session":{},"grant":{})",
        R"("location":{},"known_hop":{})", R"("injected":0,"bearers":0,"tunnel":{},"tunnel_hop":{},"ip":{})",
        R"("release":1,"draining":{})"};
    P[i].name = role == 3 ? "oam" : names[role] + N(10000 + i - first[role]).substr(2);
    P[i].offset = pick(4 * MS), P[i].log = string(R"({"init":{"up":true,"boots":0,)") + init[role] + "}}\n";
  }
  after(0, traffic), after(300 * MS, crashes), after(500 * MS, rollout);
  while (!agenda.empty()) {
    auto next = agenda.extract(agenda.begin());
    now = next.key(), next.mapped()();
  }
  filesystem::create_directories(out);
  for (Proc& p : P) {
    p.log += "{\"end\":" + N(p.seq) + "}\n";
    FILE* f = popen(("zstd -qf -o '" + out + "/" + p.name + ".jsonl.zst'").c_str(), "w");
    if (!f || fwrite(p.log.data(), 1, p.log.size(), f) != p.log.size() || pclose(f)) return 1;
  }
  printf("%lld events, %lld messages, %lld ms\n", events, ids, now / MS);
  for (auto& [b, times] : fired) printf("bug %s fired %lld times\n", b.c_str(), times);
}
