package io.cutcheck.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InspectCommandTest {
  @TempDir private Path folder;

  @Test
  void summarisesEveryPartOfARun() throws IOException {
    write(
        "db-1",
        """
        {'init':{'role':'follower','n':-2,'m':{'a':true,'b':true}}}
        {'ts':10.5,'set':{'role':'leader','m':null},'send':[{'id':'1','to':'db-22','data':{'op':'put','v':7}}]}
        {'label':'x\\u001b','send':[{'id':'2','to':'db-22','data':{'op':'put'}},{'id':'3','to':'web'}]}
        """);
    write("db-22", "{'ts':8,'recv':['1']}\n{'recv_again':['1']}");
    write("web", "");
    String expected =
        """
        {'processes':3,'events':4,'messages':3,'sealed':false,
         'roles':[{'name':'db-*','processes':['db-1','db-22'],'events':4},
                  {'name':'web','processes':['web'],'events':0}],
         'maps':[{'name':'m','values':{'type':'boolean','min':true,'max':true},'processes':1,
                  'roles':['db-*'],'changes':4,'key_count':2,'most_keys':2,
                  'keys':{'type':'string','distinct':2,'commonest':['a','b']}}],
         'kind_field':'op',
         'kinds':[{'name':'','sent':1,'lost':1,'duplicated':0,'fields':[]},
                  {'name':'put','sent':2,'lost':1,'duplicated':1,'fields':['v']}],
         'ts':{'events':2,'min':8,'max':10.5,'least_skew':2.5,'least_skew_because':
               'db-1.jsonl:2 (ts 10.5) comes before db-22.jsonl:1 (ts 8)'}}
        """;
    JsonNode found = parse(Ran.cutcheck("inspect", folder, "--json").out());
    for (var member : parse(expected.replace('\'', '"')).properties()) {
      assertThat(found.get(member.getKey())).as(member.getKey()).isEqualTo(member.getValue());
    }
    assertThat(Ran.cutcheck("inspect", folder).out())
        .contains("warning: the run is unsealed", "db-* (1 of 2)", "-2\n", "\"x\\u001B\"")
        .contains("least skew 2.5");
  }

  @Test
  void anEmptyLogAndAnUnwieldyTimestampAreSummarisedToo() throws IOException {
    write("a", "");
    assertThat(Ran.cutcheck("inspect", folder).out()).contains("0 events", "no event has a ts");
    write("a", "{'ts':1e999999}");
    assertThat(Ran.cutcheck("inspect", folder).out()).contains("too many digits");
  }

  @Test
  void aRejectedRunExitsTwoWithItsProblems() throws IOException {
    write("a", "{'recv':['m']}");
    Ran ran = Ran.cutcheck("inspect", folder, "--json");
    assertThat(ran.exit()).isEqualTo(2);
    assertThat(parse(ran.out()).at("/rejected/0/code").asText()).isEqualTo("unmatched_receive");
    assertThat(ran.err()).contains("a.jsonl:1");
  }

  private void write(String process, String log) throws IOException {
    Files.writeString(folder.resolve(process + ".jsonl"), log.replace('\'', '"'));
  }

  private static JsonNode parse(String json) throws IOException {
    return new ObjectMapper().readTree(json);
  }
}
