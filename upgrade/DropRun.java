import java.io.File;
import java.util.List;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;

/** Takes a run out of one stopped server's tree, with no write, as a split left it: FOLDER RUN. */
final class DropRun {
  void main(String[] arguments) throws Exception {
    var log = new FileTxnSnapLog(new File(arguments[0]), new File(arguments[0]));
    var database = new ZKDatabase(log);
    database.loadDataBase();
    drop(database.getDataTree(), "/cutcheck", arguments[1]);
    log.save(database.getDataTree(), database.getSessionWithTimeOuts(), true);
  }

  private static void drop(DataTree tree, String path, String run) throws Exception {
    for (String child : tree.getChildren(path, null, null)) {
      drop(tree, path + "/" + child, run);
    }
    if (List.of(path.split("/")).contains(run)) {
      tree.deleteNode(path, tree.lastProcessedZxid);
    }
  }
}
